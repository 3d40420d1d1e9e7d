package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestTheCauseOfACancellationPassesForNoAnswer(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		expect(t, a.WriteFile("frame", make([]byte, 2<<20), 0o644), nil)
		time.Sleep(3 * time.Second)
		for _, cause := range []error{fmt.Errorf("decode: %w", io.EOF), &fs.PathError{Op: "open", Path: "other", Err: syscall.ENOENT}, syscall.ENOENT} {
			must(b.Stat("frame")) // so that only the bytes are left to ask for
			cluster.Cut("b")
			ctx, cancel := context.WithCancelCause(t.Context())
			time.AfterFunc(time.Second, func() { cancel(cause) })
			for _, err := range []error{errOf(b.WithContext(ctx).ReadFile("frame")), errOf(b.WithContext(ctx).Stat("unknown"))} {
				if !errors.Is(err, context.Canceled) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), cause.Error()) {
					t.Errorf("a call that was cancelled because of %q gave %v", cause, err)
				}
			}
			cluster.Heal("b")
		}
	})
}

func TestANameThatWasReplacedDuringALongCutIsNeverMissing(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		calls := []func(string) error{
			func(name string) error { return errOf(b.Stat(name)) },
			func(name string) error { return errOf(b.ReadFile(name)) },
			func(name string) error { return b.Chmod(name, 0o600) },
			func(name string) error { return b.Link(name, name+".kept") },
		}
		for i := range calls {
			expect(t, a.WriteFile(fmt.Sprint(i), []byte("old"), 0o644), nil)
		}
		time.Sleep(3 * time.Second)
		// The reader keeps each name, and loses its inode.
		for i := range calls {
			must(b.Stat(fmt.Sprint(i)))
			expect(t, a.Truncate(fmt.Sprint(i), 1), nil)
		}
		cluster.Cut("b")
		var waiting sync.WaitGroup
		for i, call := range calls {
			waiting.Go(func() {
				if err := call(fmt.Sprint(i)); err != nil {
					t.Errorf("call %d gave %v", i, err)
				}
			})
		}
		time.Sleep(time.Second)
		for i := range calls {
			expect(t, errors.Join(a.WriteFile("next", []byte("new"), 0o644), a.Rename("next", fmt.Sprint(i))), nil)
		}
		time.Sleep(5 * time.Minute)
		cluster.Heal("b")
		waiting.Wait()
	})
}

func TestOnlyAFileThatAUserMayChangeCanBeLinked(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, root, b *client.FS) {
		user := b.WithUser(client.User{UID: 1000, GID: 1000})
		for i, c := range []struct {
			mode fs.FileMode
			want error
		}{{0o600, syscall.EPERM}, {0o644, syscall.EPERM}, {0o666 | fs.ModeSetuid, syscall.EPERM}, {0o676 | fs.ModeSetgid, syscall.EPERM}, {0o666, nil}} {
			name := fmt.Sprint(i)
			expect(t, errors.Join(root.WriteFile(name, nil, 0), root.Chmod(name, c.mode)), nil)
			expect(t, user.Link(name, name+".link"), c.want)
		}
		expect(t, errors.Join(user.WriteFile("own", nil, 0), user.Link("own", "own.link"), root.Link("own", "own.roots")), nil)
	})
}

func TestRareCallsEndAsInPackageOS(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		expect(t, a.Symlink("secret\x00.exr", "link"), syscall.EINVAL)

		expect(t, a.Mkdir("gone", 0o755), nil)
		gone := must(b.Open("gone"))
		expect(t, a.Remove("gone"), nil)
		expect(t, errOf(gone.ReadDir(-1)), syscall.ENOENT)

		expect(t, errOf(must(a.OpenFile("empty", os.O_WRONLY|os.O_CREATE, 0o644)).Read(nil)), nil)
		expect(t, errOf(must(a.Open("empty")).WriteAt(nil, 0)), nil)
		expect(t, a.Chtimes("missing", time.Time{}, time.Time{}), nil)
		expect(t, a.MkdirAll("kept/inner", 0o755), nil)
		expect(t, a.RemoveAll("kept/."), syscall.EINVAL)
		expect(t, errOf(b.Stat("kept/inner")), nil)

		const dataAt = 64 << 20
		sparse := must(a.Create("sparse"))
		must(sparse.WriteAt([]byte("data"), dataAt))
		if data, hole := must(sparse.Seek(0, unix.SEEK_DATA)), must(sparse.Seek(dataAt, unix.SEEK_HOLE)); data != dataAt || hole != dataAt+4 {
			t.Errorf("the data lies from %d to %d", data, hole)
		}
		expect(t, errOf(sparse.Seek(dataAt+4, unix.SEEK_DATA)), syscall.ENXIO)
	})
}

func TestARemoveAllThatRunsOutOfTimeSaysSo(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		ranOut := 0
		for limit := 100 * time.Microsecond; limit < 10*time.Millisecond; limit += 100 * time.Microsecond {
			expect(t, b.MkdirAll("shot/frames/old", 0o755), nil)
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			if err := a.WithContext(ctx).RemoveAll("shot"); err != nil {
				ranOut++
				expect(t, err, context.DeadlineExceeded)
			}
			cancel()
		}
		if ranOut == 0 {
			t.Error("no call ran out of time")
		}
	})
}

// The folder is made between the call's first look and its mkdir, so that it must look again.
func TestAMkdirAllThatRunsOutOfTimeSaysSo(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		ranOut := 0
		for limit := 100 * time.Microsecond; limit < 10*time.Millisecond; limit += 100 * time.Microsecond {
			path := limit.String()
			var rival sync.WaitGroup
			rival.Go(func() { expect(t, b.MkdirAll(path, 0o755), nil) })
			time.Sleep(100 * time.Microsecond)
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			if err := a.WithContext(ctx).MkdirAll(path, 0o755); err != nil {
				ranOut++
				expect(t, err, context.DeadlineExceeded)
			}
			cancel()
			rival.Wait()
		}
		if ranOut == 0 {
			t.Error("no call ran out of time")
		}
	})
}

// The file is replaced between the call's look and its link, so that it must look again.
func TestALinkThatRunsOutOfTimeSaysSo(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		ranOut := 0
		expect(t, b.WriteFile("frame", nil, 0o644), nil)
		for round := range 80 {
			lead, limit := time.Duration(round/40)*500*time.Microsecond, time.Duration(1+round%40)*250*time.Microsecond
			expect(t, b.WriteFile("draft", nil, 0o644), nil)
			var rival sync.WaitGroup
			rival.Go(func() { expect(t, b.Rename("draft", "frame"), nil) })
			time.Sleep(lead)
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			if err := a.WithContext(ctx).Link("frame", fmt.Sprint(round)); err != nil {
				ranOut++
				expect(t, err, context.DeadlineExceeded)
			} else {
				expect(t, a.Remove(fmt.Sprint(round)), nil)
			}
			cancel()
			rival.Wait()
		}
		if ranOut == 0 {
			t.Error("no call ran out of time")
		}
	})
}
