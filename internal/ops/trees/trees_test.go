package trees_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var root, artist = fsop.User{}, fsop.User{UID: 1000, GID: 1000}

type studio struct {
	*testing.T
	*simcluster.Cluster
	ctx   context.Context
	inner *fsclient.Client
	tree  *client.FS
}

func (s studio) must(errs ...error) {
	if s.Helper(); errors.Join(errs...) != nil {
		s.Fatal(errors.Join(errs...))
	}
}

// withShot runs a script on a cluster that has /shot, none of which is flushed yet.
func withShot(t *testing.T, script func(studio)) { withShotAt(t, level.Current, script) }

func withShotAt(t *testing.T, at level.Level, script func(studio)) {
	withShotOn(t, simcluster.Options{Level: at}, script)
}

func withShotOn(t *testing.T, options simcluster.Options, script func(studio)) {
	options.Seed, options.Shards, options.DiskLatency, options.Bucket = 1, 4, time.Millisecond, &bucket.MemoryOptions{MinLatency: 20 * time.Millisecond}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		s := studio{T: t, ctx: ctx}
		var err error
		s.Cluster, err = simcluster.Up(ctx, options)
		s.must(err)
		defer s.Close()
		s.inner, err = s.Client(ctx, "worker", "a")
		s.must(err)
		s.tree, err = client.Dial(fsclient.Provide(ctx, s.inner), client.Options{})
		s.must(err)
		s.tree = s.tree.WithUser(client.User{})
		for i := range 40 {
			dir := fmt.Sprintf("shot/pass%d/v%d", i%4, i%3)
			s.must(s.tree.MkdirAll(dir, 0o755), s.tree.WriteFile(fmt.Sprint(dir, "/frame", i), bytes.Repeat([]byte{byte(i)}, 1000*i), 0o644))
		}
		s.must(s.tree.Link("shot/pass1/v1/frame1", "shot/hero"), s.tree.Symlink("pass1", "shot/latest"),
			s.tree.Chown("shot/hero", 7, 8), s.tree.Chmod("shot/hero", 0o755|fs.ModeSetuid), s.tree.Chmod("shot/pass2", 0o555))
		script(s)
	})
}

func (s studio) job(user fsop.User) *trees.Job { return trees.NewJob(s.inner, user) }

func (s studio) describe(top string) map[string]string {
	all := map[string]string{}
	s.must(fs.WalkDir(s.tree.FS(), top, func(path string, entry fs.DirEntry, err error) error {
		s.must(err)
		info, err := entry.Info()
		s.must(err)
		stat := info.Sys().(*client.Attr)
		data, _ := s.tree.ReadFile(path)
		target, _ := s.tree.Readlink(path)
		all[strings.TrimPrefix(path, top)] = fmt.Sprint(info.Mode(), info.ModTime(), stat.UID, stat.GID, stat.Nlink, len(data), chunk.Sum(data), target)
		return nil
	}))
	return all
}

func (s studio) wantTree(top string, want map[string]string) {
	if got := s.describe(top); !maps.Equal(got, want) {
		s.Helper()
		s.Errorf("%s is %v, and not %v", top, got, want)
	}
}

func (s studio) wantRoot(want string) {
	entries, err := s.tree.ReadDir("/")
	if s.Helper(); err != nil || fmt.Sprint(entries) != want {
		s.Errorf("the root has %v, and not %s: %v", entries, want, err)
	}
}

// liveBytes flushes, and demands that fsck finds nothing.
func (s studio) liveBytes() int64 {
	operator := s.Admin()
	router, err := operator.Router(s.ctx)
	s.must(err, operator.Flush(s.ctx, nil))
	defer router.Close()
	report, err := fsck.Check(s.ctx, fsck.Options{Client: operator.Client, Router: router})
	if s.must(err); len(report.Problems) > 0 {
		s.Errorf("fsck finds %+v", report.Problems)
	}
	return report.LiveBytes
}

func TestACloneSharesItsBytesAndOutlivesItsSource(t *testing.T) {
	withShot(t, func(s studio) {
		want := s.describe("shot")
		s.must(s.job(root).Clone(s.ctx, "/shot", "/branch"))
		if live := s.liveBytes(); live != 1000*39*40/2 {
			s.Errorf("the bucket has %d live bytes, which is not the shot once", live)
		}
		s.must(s.tree.Truncate("shot/hero", 5), s.job(root).Remove(s.ctx, "/shot"))
		time.Sleep(fsop.KeepOpenFor + time.Minute)
		s.must(s.Destroy(s.ctx, "zone-b"))
		s.wantTree("branch", want)
		s.wantRoot("[d branch/]")
		s.must(s.job(root).Remove(s.ctx, "branch/"))
		if time.Sleep(fsop.KeepOpenFor + time.Minute); s.liveBytes() != 0 {
			s.Error("bytes are live with no file left")
		}
	})
}

func TestADeletedShotComesBackThroughAFailover(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.MakeImmutable("shot"))
		want := s.describe("shot")
		s.must(s.Admin().CreateSnapshot(s.ctx, "monday", nil), s.job(root).Remove(s.ctx, "/shot"))
		time.Sleep(fsop.KeepOpenFor + time.Minute)
		time.AfterFunc(5*time.Millisecond, func() { s.Kill("n1") })
		s.must(s.job(root).Clone(s.ctx, "/.snapshots/monday/shot", "/shot"))
		numbers, err := s.Admin().FindSnapshots(s.ctx, "monday")
		s.must(err, s.Admin().DeleteSnapshots(s.ctx, numbers, nil))
		time.Sleep(time.Minute)
		s.liveBytes()
		s.wantTree("shot", want)
		s.must(s.tree.Truncate("shot/hero", 0))
	})
}

func shrinkBatches() (restore func()) {
	for _, l := range limit.All() {
		if strings.Contains(l.String(), "batch of background work") {
			restore = l.Shrink(2)
		}
	}
	return restore
}

func TestAFileTooLargeForOneRecordIsClonedWhole(t *testing.T) {
	defer shrinkBatches()()
	withShot(t, func(s studio) {
		file, err := s.tree.Create("shot/cache")
		for i := range int64(7) {
			_, wrote := file.WriteAt([]byte{1, byte(i)}, i*(chunk.Size+1<<20))
			s.must(err, wrote)
		}
		s.must(file.Truncate(10*chunk.Size), file.Close(), s.job(root).Clone(s.ctx, "shot", "shot/inside"))
		s.wantTree("shot/inside/cache", s.describe("shot/cache"))
		s.liveBytes()
	})
}

func TestAGrowingLogIsClonedUpToOneOfItsLines(t *testing.T) {
	withShot(t, func(s studio) {
		log, err := s.tree.OpenFile("shot/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		s.must(err)
		defer log.Close()
		cloned := make(chan error, 1)
		time.AfterFunc(time.Second/10, func() { cloned <- s.job(root).Clone(s.ctx, "/shot", "/branch") })
		for len(cloned) == 0 {
			_, err := log.Write([]byte("line\n"))
			s.must(err)
		}
		got, err := s.tree.ReadFile("branch/log")
		if s.must(<-cloned, err); len(got) == 0 || string(got) != strings.Repeat("line\n", len(got)/5) {
			s.Errorf("the log's copy is %q", got)
		}
	})
}

// A job writes each number at the file's head and then at its tail, so the tail is never ahead.
func TestACloneOfABusyFileIsOneVersionOfIt(t *testing.T) {
	t.Run("in one record", cloneBusyFile)
	defer shrinkBatches()()
	t.Run("in several", cloneBusyFile)
}

func cloneBusyFile(t *testing.T) {
	withShot(t, func(s studio) {
		const tail = 24 * fsop.MaxIO
		file, err := s.tree.Create("shot/cache")
		s.must(err)
		defer file.Close()
		for offset := int64(0); offset < tail; offset += fsop.MaxIO { // A copy skips holes.
			_, err := file.WriteAt([]byte{1}, offset)
			s.must(err)
		}
		cloned := make(chan error, 1)
		time.AfterFunc(time.Second/10, func() { cloned <- s.job(root).Clone(s.ctx, "/shot/cache", "/copy") })
		for n := 0; len(cloned) == 0; n++ {
			for _, offset := range []int64{0, tail} {
				_, err := file.WriteAt(fmt.Appendf(nil, "%08d", n), offset)
				s.must(err)
			}
		}
		got, err := s.tree.ReadFile("copy")
		if s.must(<-cloned, err); bytes.Compare(got[tail:], got[:8]) > 0 {
			t.Errorf("the clone mixes versions: its head has %s, and its tail %s", got[:8], got[tail:])
		}
		s.must(file.Close(), s.job(root).Remove(s.ctx, "/shot"), s.tree.Remove("copy"))
		if time.Sleep(fsop.KeepOpenFor + time.Minute); s.liveBytes() != 0 {
			s.Error("the version that was kept for the clone is still live")
		}
	})
}

func TestJobsObeyPermissionsAndChangeNothingIfRefused(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.job(artist).Clone(s.ctx, "/shot", "/mine"))
		if info, err := s.tree.Stat("mine/hero"); err != nil || info.Mode() != 0o755 || info.Sys().(*client.Attr).UID != artist.UID {
			s.Errorf("the clone of another's set-user-id program is %v: %v", info, err)
		}
		s.must(s.tree.Chmod("shot/pass3/v0/frame3", 0o600), s.tree.Chown("mine/pass3/v0", 0, 0))
		shot, mine := s.describe("shot"), s.describe("mine")
		for want, err := range map[string]error{
			`frame3": permission denied`:  s.job(artist).Clone(s.ctx, "/shot", "/second"),
			`new": permission denied`:     s.job(artist).Clone(s.ctx, "/mine", "/shot/new"),
			`"/shot" was removed`:         s.job(artist).Remove(s.ctx, "/shot"),
			`"/mine" was removed`:         s.job(artist).Remove(s.ctx, "/mine"),
			"file exists":                 s.job(root).Clone(s.ctx, "/shot", "/mine"),
			"no snapshot named":           s.job(root).Clone(s.ctx, "/.snapshots/none/shot", "/second"),
			"snapshot cannot be changed":  s.job(root).Clone(s.ctx, "/shot", "/.snapshots/none"),
			"root cannot be removed":      s.job(root).Remove(s.ctx, "//."),
			"without \"..\"":              s.job(root).Remove(s.ctx, "/shot/../mine"),
			"is a symbolic link":          s.job(root).Remove(s.ctx, "/shot/latest/v1"),
			`"/none": no such file or di`: s.job(root).Remove(s.ctx, "/none"),
		} {
			if err == nil || !strings.Contains(err.Error(), want) {
				s.Errorf("the error is %v, and should say %s", err, want)
			}
		}
		s.wantTree("shot", shot)
		s.wantTree("mine", mine)
		s.wantRoot("[d mine/ d shot/]")
	})
}

func TestTheGoClientReadsASnapshot(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.Admin().CreateSnapshot(s.ctx, "monday", nil), s.job(root).Remove(s.ctx, "/shot"))
		past, err := s.tree.Snapshot("monday")
		s.must(err)
		pass, err := fs.Sub(past, "shot/pass0/v0")
		s.must(err, fstest.TestFS(pass, "frame0", "frame12"))
		if data, err := fs.ReadFile(past, "shot/latest/v1/frame1"); !bytes.Equal(data, bytes.Repeat([]byte{1}, 1000)) {
			s.Errorf("through a link, the snapshot gives %d bytes: %v", len(data), err)
		}
		all, err := s.tree.Snapshots()
		if _, absent := s.tree.Snapshot("tuesday"); len(all) != 1 || all[0].Name != "monday" || !errors.Is(absent, fs.ErrNotExist) {
			s.Errorf("the snapshots are %v (%v), and another gives %v", all, err, absent)
		}
	})
}

func TestACloneFailsIfItsSourceIsRemovedMeanwhile(t *testing.T) {
	withShot(t, func(s studio) {
		removed := make(chan error, 1)
		time.AfterFunc(10*time.Millisecond, func() { removed <- s.job(root).Remove(s.ctx, "/shot") })
		err := s.job(root).Clone(s.ctx, "/shot", "/branch")
		if s.must(<-removed); err == nil || !strings.Contains(err.Error(), "removed meanwhile") {
			s.Errorf("the clone gives %v", err)
		}
		s.wantRoot("[]")
	})
}

func TestAnEmptyFolderOfAnotherUserIsNoObstacle(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.job(artist).Clone(s.ctx, "/shot", "/mine"), s.tree.Mkdir("mine/roots", 0o755), s.job(artist).Remove(s.ctx, "/mine"))
		s.wantRoot("[d shot/]")
	})
}
