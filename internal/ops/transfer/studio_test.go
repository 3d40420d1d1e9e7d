package transfer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/transfer"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var artist = fsop.User{UID: 1000, GID: 1000}

// studio is a simulated cluster beside the real folders "old" and "out". The copy in the cluster is /show.
type studio struct {
	*testing.T
	*simcluster.Cluster
	ctx    context.Context
	dir    string
	user   fsop.User
	mover  *fsclient.Client
	worker *client.FS
	quirks transfer.Quirks
}

func (s studio) must(errs ...error) {
	if s.Helper(); errors.Join(errs...) != nil {
		s.Fatal(errors.Join(errs...))
	}
}

func needRootAndRsync(t *testing.T) {
	if _, err := exec.LookPath("rsync"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and rsync")
	}
}

// localStudio has no cluster, and runs in real time.
func localStudio(t *testing.T) studio {
	needRootAndRsync(t)
	s := studio{T: t, ctx: t.Context(), dir: t.TempDir()}
	s.must(os.Mkdir(s.local("old"), 0o755), os.Mkdir(s.local("out"), 0o755))
	return s
}

func withStudio(t *testing.T, policy config.PolicyChange, script func(studio)) {
	withStudioAt(t, time.Time{}, policy, script)
}

// withStudioAt starts the cluster's clock at a time, if that is after the year 2000. The local folders have the real one.
func withStudioAt(t *testing.T, start time.Time, policy config.PolicyChange, script func(studio)) {
	needRootAndRsync(t)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(start))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		s := studio{T: t, ctx: ctx, dir: t.TempDir()}
		var err error
		s.Cluster, err = simcluster.Up(ctx, simcluster.Options{Seed: 1, Shards: 6, DiskLatency: time.Millisecond, Bucket: &bucket.MemoryOptions{MinLatency: 20 * time.Millisecond}})
		s.must(err)
		defer s.Close()
		s.must(s.Admin().ChangePolicy(ctx, policy), os.Mkdir(s.local("old"), 0o755))
		time.Sleep(time.Second)
		s.mover, err = s.ClientWith(ctx, "mover", fsclient.Options{Background: true})
		s.must(err)
		worker, err := s.Client(ctx, "worker", "a")
		s.must(err)
		s.worker, err = client.Dial(fsclient.Provide(ctx, worker), client.Options{})
		s.must(err)
		script(s)
	})
}

func (s studio) local(path string) string { return filepath.Join(s.dir, path) }

// sh runs commands in the old tree.
func (s studio) sh(script string) string {
	s.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = s.local("old")
	out, err := cmd.CombinedOutput()
	if err != nil {
		s.Fatalf("%v: %s", err, out)
	}
	return string(out)
}

func (s studio) write(path string, size int) {
	data := make([]byte, size)
	simcluster.Generate(data, rand.Uint64(), 0)
	s.must(os.MkdirAll(filepath.Dir(s.local("old/"+path)), 0o755), os.WriteFile(s.local("old/"+path), data, 0o644))
}

// fill gives the old tree some of everything.
func (s studio) fill() {
	for i := range 40 {
		s.write(fmt.Sprintf("pass%d/v%d/frame%d", i%4, i%3, i), 100*i)
	}
	s.write("cache.vdb", 4<<20+17)
	s.write("one piece", fsop.MaxIO)
	s.write("odd\n\xff", 1)
	s.write(strings.Repeat("n", fsop.MaxName), 1)
	s.sh(`ln pass1/v1/frame1 hero; ln hero pass2/v0/hero; ln cache.vdb pass3/cache.vdb; ln pass0/v1/frame4 ../outside
		ln -s pass1 latest; ln -P latest pass0/latest; chown -h 5:6 latest; mkfifo pipe; mknod null c 1 300; mkdir empty
		chown 7:8 hero pass1; chmod 6755 hero; chmod 3777 empty; touch -d 1960-01-01 pass2/v2/frame2
		truncate -s 9M holes; echo middle >> holes; truncate -s 13M holes; echo start > tail; truncate -s 900K tail`)
	s.setXattr("hero", "security.capability", "\x01\x00\x00\x02\x00\x20"+strings.Repeat("\x00", 14))
	s.setXattr("cache.vdb", "user.empty", "")
	s.setXattr("latest", "trusted.note", "a link")
	s.setXattr("pass1", "user.note", "a folder")
	for _, path := range []string{"pass3", "cache.vdb", "pass3/v0/frame3"} {
		s.setXattr(path, fsop.AccessACLName, aclFor(1))
	}
	s.setXattr("pass3/v0", fsop.DefaultACLName, aclFor(2))
	s.sh("chmod 555 pass2/v0")
}

func (s studio) setXattr(path, name, value string) {
	s.must(unix.Lsetxattr(s.local("old/"+path), name, []byte(value), 0))
}

// aclFor lets some users do everything, the group read, and others nothing. The mode then shows 0770.
func aclFor(users int) string {
	acl := "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff"
	for i := range users {
		acl += "\x02\x00\x07\x00" + string([]byte{byte(i), 8, 0, 0})
	}
	return acl + "\x04\x00\x04\x00\xff\xff\xff\xff" + "\x10\x00\x07\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
}

// outcome is what a job has reported.
type outcome struct {
	*transfer.Job
	changed, passed []string
	failed          map[string]error
}

func newOutcome(options transfer.Options) *outcome {
	var mu sync.Mutex
	options.DeleteFolders = true // The other guards must hold without that refusal.
	o := &outcome{Job: &transfer.Job{Options: options}, failed: map[string]error{}}
	o.Changed = func(did transfer.Action, path string) {
		mu.Lock()
		defer mu.Unlock()
		if o.changed = append(o.changed, fmt.Sprint(did, " ", path)); options.Changed != nil {
			options.Changed(did, path)
		}
	}
	o.Passed = func(path, _ string) {
		mu.Lock()
		defer mu.Unlock()
		o.passed = append(o.passed, path)
	}
	o.Failed = func(path string, err error) {
		mu.Lock()
		defer mu.Unlock()
		o.failed[path] = err
	}
	return o
}

func (s studio) wantFailures(o *outcome, err error, paths []string) *outcome {
	s.Helper()
	if s.must(err); !slices.Equal(slices.Sorted(maps.Keys(o.failed)), paths) {
		s.Errorf("the failures are %q, and not those of %q", o.failed, paths)
	}
	return o
}

func (s studio) in(options transfer.Options, failing ...string) *outcome {
	s.Helper()
	o := newOutcome(options)
	o.GiveSource(s.quirks)
	return s.wantFailures(o, o.Import(s.ctx, s.mover, s.user, s.local("old"), "/show"), failing)
}

func (s studio) out(options transfer.Options, failing ...string) *outcome {
	s.Helper()
	o := newOutcome(options)
	o.GiveSource(s.quirks)
	return s.wantFailures(o, o.Export(s.ctx, s.mover, s.user, "/show", s.local("out")), failing)
}

func (s studio) copyLocally(options transfer.Options, failing ...string) *outcome {
	s.Helper()
	return s.copyBetween("old", "out", options, failing...)
}

func (s studio) copyBetween(from, to string, options transfer.Options, failing ...string) *outcome {
	s.Helper()
	o := newOutcome(options)
	o.GiveSource(s.quirks)
	return s.wantFailures(o, o.CopyLocally(s.ctx, s.local(from), s.local(to)), failing)
}

func (s studio) wantChanges(o *outcome, changes ...string) {
	s.Helper()
	if slices.Sort(o.changed); !slices.Equal(o.changed, changes) {
		s.Errorf("the changes are %q, and not %q", o.changed, changes)
	}
}

func (s studio) differences() string {
	// rsync overlooks a hard link that only its target has, so it goes both ways.
	return s.sh("for way in './ ../out/' '../out/ ./'; do rsync -aHAXc --numeric-ids --modify-window=-1 --delete --dry-run --itemize-changes $way; done")
}

// wantSame exports the copy, has rsync compare that with the old tree, and checks that neither job has more to do.
func (s studio) wantSame() {
	s.Helper()
	s.out(transfer.Options{Delete: true})
	if found := s.differences(); found != "" {
		s.Errorf("the trees differ:\n%s", found)
	}
	s.wantChanges(s.in(transfer.Options{Delete: true}))
	s.wantChanges(s.out(transfer.Options{Delete: true}))
}

// unwhole returns the files of a copy that differ from their originals.
func (s studio) unwhole(copied fs.FS, top string) (paths []string) {
	_ = fs.WalkDir(os.DirFS(s.local("old")), ".", func(path string, entry fs.DirEntry, _ error) error {
		if !entry.Type().IsRegular() {
			return nil
		}
		want, _ := os.ReadFile(s.local("old/" + path))
		if got, err := fs.ReadFile(copied, top+"/"+path); err == nil && !bytes.Equal(got, want) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (s studio) wantSound() {
	operator := s.Admin()
	router, err := operator.Router(s.ctx)
	s.must(err, operator.Flush(s.ctx, nil))
	defer router.Close()
	report, err := fsck.Check(s.ctx, fsck.Options{Client: operator.Client, Router: router})
	if s.must(err); len(report.Problems) > 0 {
		s.Errorf("fsck finds %+v", report.Problems)
	}
}

func (s studio) stat(path string) (fs.FileMode, *client.Attr) {
	s.Helper()
	info, err := s.worker.Lstat("show/" + path)
	s.must(err)
	return info.Mode(), info.Sys().(*client.Attr)
}

// listing returns the options of a run that deletes, with a list.
func (s studio) listing(paths ...string) transfer.Options {
	only, err := transfer.Select("/old", paths)
	s.must(err)
	return transfer.Options{Only: only, Delete: true}
}
