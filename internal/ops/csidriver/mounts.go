package csidriver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// The state folder has the program, and in mounts/ a folder with these names for each shared mount.
const (
	treeName       = "tree"
	credentialName = "credential.pem"
	servedByName   = "served-by" // The file holds the digest of the program that serves the mount.
	replacedName   = "replaced"  // The mount makes this file before it takes another credential.
)

var sharedMountPath = regexp.MustCompile(`/mounts/[0-9a-f]{32}/` + treeName + `$`)

// IsSharedMount reports whether a mount point is one in a driver's state folder.
func IsSharedMount(dir string) bool { return sharedMountPath.MatchString(dir) }

var (
	errNotMounted = errors.New("the tree was not mounted")
	errReplaced   = errors.New("the mount has been given another credential")
)

// mounts are the host's shared mounts, one for each credential and set of flags.
type mounts struct {
	Options
	lock    *os.File
	program program

	mu    sync.Mutex
	known map[string]*sharedMount // The key is the mount's folder.
}

type sharedMount struct {
	dir string
	// turn is held to mount, to bind and to unmount, and guards lastUsed. So a cluster that is away holds up one thread for each mount.
	turn     *semaphore.Weighted
	lastUsed time.Time
}

func (s *sharedMount) path(name string) string { return filepath.Join(s.dir, name) }

func (s *sharedMount) isLive() bool {
	return fusedev.TopMount(s.path(treeName)) != nil && !fusedev.IsDead(s.path(treeName))
}

// openMounts takes the state folder, installs this program there, and finds the mounts that an earlier driver has left.
func openMounts(o Options) (_ *mounts, err error) {
	m := &mounts{Options: o, known: map[string]*sharedMount{}}
	if err := os.MkdirAll(filepath.Join(o.State, "mounts"), 0o700); err != nil {
		return nil, err
	} else if m.State, err = filepath.EvalSymlinks(o.State); err != nil {
		return nil, err
	} else if m.lock, err = os.Open(m.State); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			m.close()
		}
	}()
	if err := unix.Flock(int(m.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another driver is using %s: %w", o.State, err)
	} else if m.program, err = install(filepath.Join(m.State, "shoal")); err != nil {
		return nil, err
	}
	left, err := os.ReadDir(filepath.Join(m.State, "mounts"))
	for _, entry := range left {
		m.named(entry.Name())
	}
	return m, err
}

func (m *mounts) close() { m.lock.Close() }

func (m *mounts) named(name string) *sharedMount {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.known[name] == nil {
		m.known[name] = &sharedMount{dir: filepath.Join(m.State, "mounts", name), turn: semaphore.NewWeighted(1), lastUsed: time.Now()}
	}
	return m.known[name]
}

// use calls bind with the folder on which a credential's tree is mounted. The mount's name covers the private key, so a
// copy of somebody's certificate leads to no mount of theirs. It also covers the flags, so new flags reach new pods.
//
// The nodes judge each new pod by its own secret. So a mount that has been given another credential only keeps the pods that it
// has, and so does one that the nodes refuse, since they may have evicted only that client. The next name is then tried.
func (m *mounts) use(ctx context.Context, credential *creds.Credential, l limits, bind func(tree string) error) error {
	flags := slices.Concat(m.MountFlags, l.mountFlags()) // The last of two flags counts.
	var refusal error
	for digest := sha256.Sum256(fmt.Appendf(credential.PEM(), "%q", flags)); ; digest = sha256.Sum256(digest[:]) {
		s, err := m.takeTurn(ctx, fmt.Sprintf("%x", digest[:16]))
		if err != nil {
			return err
		}
		started, err := m.prepare(ctx, s, credential, flags)
		if err == nil {
			if err = bind(s.path(treeName)); err == nil {
				s.lastUsed = time.Now()
			}
		}
		switch s.turn.Release(1); {
		case errors.Is(err, errReplaced):
		case errors.Is(err, errRefused) && !started:
			refusal = err
		case errors.Is(err, errNotMounted) && refusal != nil:
			return fmt.Errorf("%w; and %s", refusal, err.Error()) // The refusal decides the code.
		default:
			return err
		}
	}
}

// prepare mounts the tree if need be, and fails unless that mount may take a new pod. It needs the turn.
func (m *mounts) prepare(ctx context.Context, s *sharedMount, credential *creds.Credential, flags []string) (started bool, _ error) {
	if _, err := os.Lstat(s.path(replacedName)); !errors.Is(err, fs.ErrNotExist) {
		return false, cmp.Or(err, errReplaced)
	}
	if started = !s.isLive(); started {
		if err := m.start(ctx, s, credential, flags); err != nil {
			return false, err
		}
	}
	return started, confirm(s.path(treeName))
}

func (m *mounts) takeTurn(ctx context.Context, name string) (*sharedMount, error) {
	for {
		s := m.named(name)
		if err := s.turn.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("an earlier volume with this credential still waits for the cluster: %w", err)
		} else if m.named(name) == s { // It may have been dropped meanwhile.
			return s, nil
		}
		s.turn.Release(1)
	}
}

// start mounts the tree, in place of a dead mount if there is one. Under systemd the mount becomes a service of the host.
func (m *mounts) start(ctx context.Context, s *sharedMount, credential *creds.Credential, flags []string) error {
	tree := s.path(treeName)
	if err := unmount(tree); err != nil {
		return err
	} else if err := os.MkdirAll(tree, 0o700); err != nil {
		return err
	} else if err := errors.Join(os.WriteFile(s.path(credentialName), credential.PEM(), 0o600), m.noteProgram(s)); err != nil {
		return err
	}
	args := []string{"mount", tree, "--detach", "--credential", s.path(credentialName), "--mark-replaced", s.path(replacedName),
		"--protect-folder=false"} // No job can reach the bare folder.
	command := exec.CommandContext(ctx, m.program.path, append(args, flags...)...)
	command.Cancel = func() error { return command.Process.Signal(unix.SIGTERM) } // It then ends what it has started.
	if output, err := command.CombinedOutput(); err != nil && bytes.Contains(output, []byte(wire.RefusesClient)) {
		return fmt.Errorf("%w: %s", unix.EACCES, bytes.TrimSpace(output))
	} else if err != nil {
		return fmt.Errorf("%w (%w): %s", errNotMounted, err, bytes.TrimSpace(output))
	}
	m.Log.Info("mounted", "dir", tree, "credential", credential.Identity().Name)
	return nil
}

func (m *mounts) noteProgram(s *sharedMount) error {
	return os.WriteFile(s.path(servedByName), []byte(m.program.digest), 0o600)
}

func (m *mounts) all() []*sharedMount {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.known))
}

// tend upgrades the mounts of an earlier driver, and drops idle ones until the context ends.
func (m *mounts) tend(ctx context.Context) {
	for _, s := range m.all() {
		go m.upgrade(ctx, s)
	}
	for clock.Sleep(ctx, m.KeepIdle/10) == nil {
		for _, s := range m.all() {
			if err := m.dropIfIdle(s); err != nil {
				m.Log.Warn("cannot drop an idle mount", "dir", s.dir, "error", err)
			}
		}
	}
}

// upgrade has a mount go on with this program, as `shoal remount` does. Until that succeeds, the old program serves.
func (m *mounts) upgrade(ctx context.Context, s *sharedMount) {
	for s.isLive() {
		if servedBy, _ := os.ReadFile(s.path(servedByName)); string(servedBy) == m.program.digest { // Without the file it is restarted.
			return
		}
		err := mount.Restart(ctx, s.path(treeName))
		if err == nil {
			if err = m.noteProgram(s); err == nil {
				m.Log.Info("upgraded a mount", "dir", s.path(treeName))
				return
			}
		}
		m.Log.Warn("a mount was not upgraded, and will be asked again", "error", err)
		if clock.Sleep(ctx, time.Minute) != nil {
			return
		}
	}
}

// dropIfIdle unmounts a mount that no pod has had for KeepIdle, and deletes its credential.
func (m *mounts) dropIfIdle(s *sharedMount) error {
	if !s.turn.TryAcquire(1) {
		return nil
	}
	defer s.turn.Release(1)
	if bound, err := hasBinds(s.path(treeName)); bound || err != nil {
		s.lastUsed = time.Now()
		return err
	} else if time.Since(s.lastUsed) < m.KeepIdle {
		return nil
	} else if err := unmount(s.path(treeName)); err != nil {
		return err
	}
	for _, name := range []string{treeName, credentialName, servedByName, replacedName, ""} { // RemoveAll would empty a tree that was still mounted.
		if err := os.Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.known, filepath.Base(s.dir))
	m.Log.Info("dropped an idle mount", "dir", s.path(treeName))
	return nil
}

// hasBinds reports whether a mount also shows at a target. A host may show the state folder itself at several paths.
func hasBinds(tree string) (bool, error) {
	top := fusedev.TopMount(tree)
	if top == nil {
		return false, nil
	}
	all, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(mount.Type))
	own := filepath.Join(filepath.Base(filepath.Dir(tree)), treeName)
	return slices.ContainsFunc(all, func(other *mountinfo.Info) bool {
		return other.Major == top.Major && other.Minor == top.Minor && !strings.HasSuffix(other.Mountpoint, own)
	}), err
}
