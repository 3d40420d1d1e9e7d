package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/fstest"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func errOf[T any](_ T, err error) error { return err }

func expect(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// withClients runs a test with two clients that act as root. Their hosts are named "a" and "b".
func withClients(t *testing.T, run func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 3, Shards: 4}))
		defer cluster.Close()
		dial := func(name string) *client.FS {
			inner := must(cluster.Client(ctx, name, "a"))
			return must(client.Dial(fsclient.Provide(ctx, inner), client.Options{})).WithUser(client.User{}).WithContext(ctx)
		}
		run(t, cluster, dial("a"), dial("b"))
	})
}

func TestPassesTheStandardChecks(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		data := bytes.Repeat([]byte("0123456789"), 500)
		expect(t, a.MkdirAll("show/v1/tex", 0o755), nil)
		expect(t, a.WriteFile("show/v1/tex/wood.tx", data, 0o644), nil)
		expect(t, a.WriteFile("/show/empty", nil, 0o600), nil)
		expect(t, a.Symlink("v1/tex/wood.tx", "show/latest"), nil)
		expect(t, fstest.TestFS(b.FS(), "show/v1/tex/wood.tx", "show/empty", "show/latest"), nil)
		expect(t, iotest.TestReader(must(b.Open("show/latest")), data), nil)
	})
}

// TestAgreesWithTheLocalDisk makes random calls on a local directory, and on two clients in turn.
func TestAgreesWithTheLocalDisk(t *testing.T) {
	local := t.TempDir()
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		random := ident.SeededRandom(1)
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		path := func() string {
			return pick("", "", "a/", "b/", "a/b/", "c/./", "a//") + pick("a", "b", "c") + pick("", "", "", "", "", "", "/")
		}
		describe := func(info fs.FileInfo, err error) (string, error) {
			if err != nil || info.IsDir() {
				return "", err
			}
			return fmt.Sprint(info.Name(), info.Mode().Type(), info.Size()), nil
		}
		list := func(entries []fs.DirEntry, err error) (string, error) { return fmt.Sprint(entries), err }
		text := func(data []byte, err error) (string, error) { return string(data), err }
		succeeded := 0
		for step := range 2500 {
			fsys, name, other, data := []*client.FS{a, b}[random.IntN(2)], path(), path(), []byte(fmt.Sprint(step))
			onDisk, otherOnDisk := local+"/"+name, local+"/"+other
			var got, want string
			var gotErr, wantErr error
			op := pick("mkdir", "mkdirall", "write", "write", "symlink", "link", "rename", "remove", "removeall", "truncate", "stat", "lstat", "read", "list")
			switch op {
			case "mkdir":
				gotErr, wantErr = fsys.Mkdir(name, 0o755), os.Mkdir(onDisk, 0o755)
			case "mkdirall":
				gotErr, wantErr = fsys.MkdirAll(name, 0o755), os.MkdirAll(onDisk, 0o755)
			case "write":
				gotErr, wantErr = fsys.WriteFile(name, data, 0o644), os.WriteFile(onDisk, data, 0o644)
			case "symlink":
				gotErr, wantErr = fsys.Symlink(other, name), os.Symlink(other, onDisk)
			case "link":
				gotErr, wantErr = fsys.Link(other, name), os.Link(otherOnDisk, onDisk)
			case "rename":
				gotErr, wantErr = fsys.Rename(other, name), syscall.Rename(otherOnDisk, onDisk)
			case "remove":
				gotErr, wantErr = fsys.Remove(name), os.Remove(onDisk)
			case "removeall":
				gotErr, wantErr = fsys.RemoveAll(name), os.RemoveAll(onDisk)
			case "truncate":
				gotErr, wantErr = fsys.Truncate(name, int64(step%7)), os.Truncate(onDisk, int64(step%7))
			case "stat":
				got, gotErr = describe(fsys.Stat(name))
				want, wantErr = describe(os.Stat(onDisk))
			case "lstat":
				got, gotErr = describe(fsys.Lstat(name))
				want, wantErr = describe(os.Lstat(onDisk))
			case "read":
				got, gotErr = text(fsys.ReadFile(name))
				want, wantErr = text(os.ReadFile(onDisk))
			case "list":
				got, gotErr = list(fsys.ReadDir(name))
				want, wantErr = list(os.ReadDir(onDisk))
			}
			gotErrno, _ := errors.AsType[syscall.Errno](gotErr)
			wantErrno, _ := errors.AsType[syscall.Errno](wantErr)
			// Where two paths are both wrong, either may be blamed.
			twoPaths := op == "link" || op == "rename"
			if got != want || (gotErr == nil) != (wantErr == nil) || gotErrno != wantErrno && !twoPaths {
				t.Fatalf("step %d, %s %s (%s): got %q, %v; the disk gives %q, %v", step, op, name, other, got, gotErr, want, wantErr)
			}
			if gotErr == nil {
				succeeded++
			}
			time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
		}
		if succeeded < 500 {
			t.Errorf("only %d calls succeeded", succeeded)
		}
	})
}

func TestPermissionsBindOtherClientsAtOnce(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		member, outsider := b.WithUser(client.User{UID: 7, GID: 7, Groups: []uint32{50}}), b.WithUser(client.User{UID: 8, GID: 8})
		expect(t, a.Mkdir("show", 0o700), nil)
		expect(t, a.Chown("show", -1, 50), nil)
		expect(t, a.Chmod("show", fs.ModeSetgid|0o770), nil)
		expect(t, member.WithUmask(0o027).WriteFile("show/f", []byte("x"), 0o666), nil)
		info := must(a.Stat("show/../show/f"))
		if attr, _ := info.Sys().(*client.Attr); info.Mode() != 0o640 || attr.UID != 7 || attr.GID != 50 {
			t.Errorf("mode %v, %+v", info.Mode(), attr)
		}
		expect(t, errOf(outsider.Stat("show/f")), fs.ErrPermission)
		expect(t, errOf(outsider.Stat("show/absent")), fs.ErrPermission)
		expect(t, a.Chmod("show", 0o771), nil)
		expect(t, errOf(outsider.Stat("show/f")), nil)
		expect(t, errOf(outsider.ReadFile("show/f")), fs.ErrPermission)
		expect(t, errOf(outsider.ReadDir("show")), fs.ErrPermission)
		expect(t, outsider.RemoveAll("show"), fs.ErrPermission)
		expect(t, a.Chmod("show/f", 0o666), nil)
		expect(t, outsider.WriteFile("show/f", []byte("y"), 0o600), nil)

		when := time.Unix(1e9, 123456789)
		expect(t, a.Chtimes("show/f", time.Time{}, when), nil)
		if got := must(b.Stat("show/f")).ModTime(); !got.Equal(when) {
			t.Errorf("mtime %v", got)
		}
	})
}

func TestExclusiveCreateAndAppendHoldAcrossClients(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		var workers sync.WaitGroup
		for _, fsys := range []*client.FS{a, b, a, b} {
			workers.Go(func() {
				if err := fsys.MkdirAll("job/1/logs", 0o755); err != nil {
					t.Error(err)
				}
				_, err := fsys.OpenFile("job/1/claim", os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
				log := must(fsys.OpenFile("job/1/logs/all", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
				must(fmt.Fprintln(log, err == nil))
			})
		}
		workers.Wait()
		if log := string(must(a.ReadFile("job/1/logs/all"))); strings.Count(log, "true\n") != 1 || strings.Count(log, "false\n") != 3 {
			t.Errorf("the log is %q", log)
		}
	})
}

func TestLongAppendsStayWhole(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		const long, short, each = 2<<20 + 1, 10, 3
		sizes := []int{long, long, long, short, short}
		var workers sync.WaitGroup
		for i, fsys := range []*client.FS{a, a, b, a, b} {
			log := must(fsys.OpenFile("log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
			workers.Go(func() {
				for range each {
					must(log.Write(bytes.Repeat([]byte{byte(i)}, sizes[i])))
				}
			})
		}
		workers.Wait()
		records := 0
		for log := must(a.ReadFile("log")); len(log) > 0; records++ {
			size := sizes[log[0]]
			if bytes.Count(log[:min(size, len(log))], log[:1]) != size {
				t.Fatalf("record %d is mixed with another", records)
			}
			log = log[size:]
		}
		if records != each*len(sizes) {
			t.Errorf("the log has %d records", records)
		}
	})
}

func TestALongAppendIsOneStepBesideItsOwnClientsTruncations(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		const size = 3 << 20
		log := must(a.OpenFile("log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
		for after := time.Duration(0); after < 10*time.Millisecond; after += time.Millisecond {
			emptied := make(chan error)
			time.AfterFunc(after, func() { emptied <- a.Truncate("log", 0) })
			expect(t, errors.Join(errOf(log.Write(make([]byte, size))), <-emptied), nil)
			if got := must(b.Stat("log")).Size(); got%size != 0 {
				t.Errorf("the log has %d bytes", got)
			}
		}
	})
}

func TestAClientThatClosesAfterALongAppendHoldsNobodyUp(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, _, b *client.FS) {
		inner := must(cluster.Client(t.Context(), "c", "a"))
		c := must(client.Dial(fsclient.Provide(t.Context(), inner), client.Options{})).WithUser(client.User{})
		must(must(c.OpenFile("log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)).Write(make([]byte, 2<<20)))
		expect(t, c.Close(), nil)
		began := time.Now()
		if must(b.ReadFile("log")); time.Since(began) > time.Second {
			t.Errorf("a read took %v", time.Since(began))
		}
	})
}

func TestALongAppendGoesOnAfterItsLeaseCameTooLate(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		log := must(a.OpenFile("log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
		must(log.Write([]byte("x")))
		for _, node := range cluster.Names(simcluster.AllNodes) {
			cluster.Net.Cut(string(node), "a")
		}
		var appending sync.WaitGroup
		appending.Go(func() { expect(t, errOf(log.Write(make([]byte, 2<<20))), nil) })
		time.Sleep(4 * time.Second) // the grant waits out this client's own leases
		must(b.ReadFile("log"))
		time.Sleep(5 * time.Second)
		cluster.Net.HealAll()
		appending.Wait()
	})
}

func TestALongAppendThatIsCancelledHoldsNobodyUp(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		expect(t, b.WriteFile("log", nil, 0o644), nil)
		for limit := 100 * time.Microsecond; limit < 100*time.Millisecond; limit *= 2 {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			if log, err := a.WithContext(ctx).OpenFile("log", os.O_APPEND|os.O_WRONLY, 0); err == nil {
				wrote, _ := log.Write(make([]byte, 3<<20))
				began := time.Now()
				if got := len(must(b.ReadFile("log"))); got != wrote || time.Since(began) > time.Second {
					t.Errorf("after an append of %d bytes, %d were read in %v", wrote, got, time.Since(began))
				}
				expect(t, b.WriteFile("log", nil, 0o644), nil)
			}
			cancel()
		}
	})
}

func TestALongAppendThatIsCancelledLandsWholeOrNotAtAll(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		const size = 3 << 20
		for limit := 100 * time.Microsecond; limit < 100*time.Millisecond; limit += limit / 2 {
			expect(t, b.WriteFile("log", nil, 0o644), nil)
			ctx, cancel := context.WithCancel(t.Context())
			log := must(a.WithContext(ctx).OpenFile("log", os.O_APPEND|os.O_WRONLY, 0))
			time.AfterFunc(limit, cancel)
			wrote, err := log.Write(make([]byte, size))
			if got := must(b.Stat("log")).Size(); got != int64(wrote) || err == nil && wrote != size || err != nil && wrote != 0 {
				t.Errorf("an append gave %d and %v, and left %d bytes", wrote, err, got)
			}
		}
	})
}

func TestFileSeeksPatchesAndOutlivesItsName(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		want := bytes.Repeat([]byte("frame"), 500_000)
		f := must(a.Create("frame.tmp"))
		must(f.Write(want))
		must(f.Seek(0, io.SeekStart))
		must(f.Write([]byte("HEAD")))
		copy(want, "HEAD")
		expect(t, errors.Join(f.Sync(), f.Close(), a.Rename("frame.tmp", "frame")), nil)
		expect(t, errOf(f.Write(want)), fs.ErrClosed)

		open := must(b.Open("frame"))
		expect(t, errOf(open.Write(want)), syscall.EBADF)
		expect(t, errors.Join(a.WriteFile("next", []byte("next"), 0o644), a.Rename("next", "frame")), nil)
		if !bytes.Equal(must(io.ReadAll(open)), want) || string(must(b.ReadFile("frame"))) != "next" {
			t.Error("the contents differ")
		}
	})
}

func TestContextAndCloseEndCalls(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		cluster.Cut("a")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := errOf(a.WithContext(ctx).Stat("x"))
		if failure, ok := errors.AsType[*fs.PathError](err); !ok || failure.Path != "x" || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		time.AfterFunc(time.Second, func() { _ = a.Close() })
		expect(t, a.Mkdir("x", 0o755), fs.ErrClosed)
	})
}

func TestDialNamesWhatIsWrong(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing.pem")
	for file, want := range map[string]string{"": "CredentialFile", missing: missing} {
		if _, err := client.Dial(t.Context(), client.Options{CredentialFile: file}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that names %s", err, want)
		}
	}
}
