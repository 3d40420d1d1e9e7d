// Package devcluster runs a whole cluster on one machine. Each node, each mount and the object store is a detached
// process of the shoal program, and all that there is to know of them is in one folder, so any later command can take
// over:
//
//	bucket, creds    the file system
//	nodes/n0, …      a node's journal and cache. The node belongs to the cluster for as long as its folder exists
//	mnt/0, …         mount points
//	office/0, …      those of the office
//	logs             the output of each process
//	run              the options, a copy of the program, and each process's tether
package devcluster

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/rpc"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
)

// pollEvery paces the waits for a lock or a process.
const pollEvery = 10 * time.Millisecond

// Cluster is a handle on the local cluster in a folder. It holds nothing open. Any number of goroutines and processes
// may use one cluster at once.
type Cluster struct {
	// Progress, if set, is told what a long call is doing.
	Progress func(step string)
	// Program, if set, is the shoal program that Start and Restart install first. It upgrades their targets, or takes them
	// back, and is also what the cluster starts from then on.
	Program string

	dir     string      // absolute, and without symbolic links
	starter *rpc.Client // nil unless StartThrough was called
}

// Open returns the cluster in dir, whether or not it is running.
func Open(dir string) (*Cluster, error) {
	c, err := at(dir)
	if err == nil && !exists(c.statePath()) && !exists(c.Keyring().Authority()) {
		err = fs.ErrNotExist
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no local cluster: check the folder, or run `shoal dev up --dir %[1]s`", dir)
	}
	return c, err
}

func at(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	return &Cluster{dir: dir}, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// Dir returns the cluster's folder.
func (c *Cluster) Dir() string { return c.dir }

// Keyring returns the folder of credentials.
func (c *Cluster) Keyring() keyring.Dir { return keyring.Dir(c.path("creds")) }

// CredentialFile returns the path of a credential with the role.
func (c *Cluster) CredentialFile(role creds.Role) string { return c.Keyring().Credential(role) }

func (c *Cluster) path(names ...string) string { return filepath.Join(c.dir, filepath.Join(names...)) }
func (c *Cluster) statePath() string           { return c.path("run", "cluster.json") }
func (c *Cluster) programPath() string         { return c.path("run", "shoal") }

func (c *Cluster) report(format string, args ...any) {
	if c.Progress != nil {
		c.Progress(fmt.Sprintf(format, args...))
	}
}

type phase string

const (
	phaseUp      phase = "up"      // though its processes may have died
	phaseHalted  phase = "halted"  // without a clean stop
	phaseStopped phase = "stopped" // cleanly
)

const stateVersion = 1

// state is what was last asked of the cluster. It is replaced atomically, under the cluster's lock.
type state struct {
	Version int   `json:"version"`
	Phase   phase `json:"phase"`
	// Bucket is a name that no other cluster uses, so a node is refused by a stranger that has taken its store's port.
	Bucket  string  `json:"bucket"`
	Options Options `json:"options"`
	// Spot has the numbers of the nodes that run with --spot.
	Spot []int `json:"spot,omitempty"`
}

func (c *Cluster) load() (*state, error) {
	text, err := os.ReadFile(c.statePath())
	if errors.Is(err, fs.ErrNotExist) {
		return &state{
			Version: stateVersion, Phase: phaseStopped, Bucket: "shoal-" + strings.ToLower(rand.Text()), Options: Defaults(),
		}, nil
	} else if err != nil {
		return nil, err
	}
	s := &state{Options: Options{Hardware: &Hardware{}, Office: Defaults().Office}}
	if err := json.Unmarshal(text, s); err != nil || s.Options.Store == nil {
		return nil, errors.Join(fmt.Errorf("%s is damaged: delete it, and give `shoal dev up` its options again", c.statePath()), err)
	}
	if s.Version != stateVersion {
		return nil, fmt.Errorf("%s has the unknown version %d: use the shoal that made it", c.statePath(), s.Version)
	}
	return s, nil
}

func (c *Cluster) save(s *state) error {
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(c.statePath(), text, 0o644)
}

func replaceFile(path string, content []byte, mode fs.FileMode) error {
	if err := os.WriteFile(path+".new", content, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// OpenRunning is Open for a cluster that must be up.
func OpenRunning(dir string) (*Cluster, error) {
	c, err := Open(dir)
	if err != nil {
		return nil, err
	}
	return c, c.RequireUp()
}

// RequireUp fails if the cluster has been taken down.
func (c *Cluster) RequireUp() error {
	s, err := c.load()
	if err != nil {
		return err
	}
	return c.requireUp(s)
}

func (c *Cluster) requireUp(s *state) error {
	if s.Phase != phaseUp {
		return fmt.Errorf("the cluster in %s is down: start it with `shoal dev up --dir %[1]s`", c.dir)
	}
	return nil
}

// locked runs change while no other command starts, signals or removes a process. Only Down may wait for the cluster
// in there, since the command that would end the wait needs the lock.
func (c *Cluster) locked(ctx context.Context, change func(*state) error) error {
	if err := os.MkdirAll(c.path("run"), 0o755); err != nil {
		return err
	}
	run, err := os.Open(c.path("run"))
	if err != nil {
		return err
	}
	defer run.Close()
	err = poll(ctx, func() (bool, error) {
		err := unix.Flock(int(run.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return false, nil
		}
		return true, err
	})
	if err != nil {
		return fmt.Errorf("wait for another command on %s: %w", c.dir, err)
	}
	// A child that is forked meanwhile shares the lock until its exec is over, and that may wait for a mount which is cut off.
	defer func() { _ = unix.Flock(int(run.Fd()), unix.LOCK_UN) }()
	s, err := c.load()
	if err != nil {
		return err
	}
	return change(s)
}

// whileUp is locked, for a cluster that must be up.
func (c *Cluster) whileUp(ctx context.Context, change func(*state) error) error {
	return c.locked(ctx, func(s *state) error {
		if err := c.requireUp(s); err != nil {
			return err
		}
		return change(s)
	})
}

func poll(ctx context.Context, done func() (bool, error)) error {
	for {
		if finished, err := done(); finished || err != nil {
			return err
		}
		if err := clock.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
}
