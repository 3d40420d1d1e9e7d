package client_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func isImmutable(tree *client.FS, name string) bool {
	return must(tree.Lstat(name)).Sys().(*client.Attr).Immutable
}

func TestOnlyWhoOwnsAWholeTreeMakesItImmutable(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		artist := b.WithUser(client.User{UID: 1000, GID: 1000})
		expect(t, errors.Join(artist.MkdirAll("app/lib", 0o755), a.WriteFile("app/lib/roots", nil, 0o644), a.WriteFile("outside", nil, 0o644)), nil)
		expect(t, artist.Symlink("../outside", "app/link"), nil)
		err := artist.MakeImmutable("app")
		if expect(t, err, syscall.EPERM); !strings.Contains(err.Error(), "app/lib/roots") || isImmutable(a, "app") {
			t.Fatalf("after %v, the tree is immutable: %v", err, isImmutable(a, "app"))
		}
		expect(t, errors.Join(a.Chown("app/lib/roots", 1000, 1000), artist.MakeImmutable("app")), nil)
		expect(t, a.WriteFile("app/lib/roots", nil, 0), syscall.EPERM)
		expect(t, a.RemoveAll("app"), syscall.EPERM)
		expect(t, a.WriteFile("app/link", []byte("mutable"), 0), nil)
		expect(t, a.MakeImmutable("/"), syscall.EINVAL)
		expect(t, a.MakeImmutable("absent"), syscall.ENOENT)
	})
}

func TestNothingMutableSlipsIntoATreeAsItBecomesImmutable(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		expect(t, a.MkdirAll("app/lib", 0o755), nil)
		var makers errgroup.Group
		var begun sync.WaitGroup
		for maker := range 8 {
			begun.Add(1)
			makers.Go(func() (err error) {
				for i := 0; err == nil; i++ {
					name := fmt.Sprint(maker, "-", i)
					err = errors.Join(b.Mkdir("app/lib/"+name, 0o755), b.WriteFile(name, nil, 0o644), b.Rename(name, "app/lib/"+name+"/file"))
					if i == 0 {
						begun.Done()
					}
				}
				return err
			})
		}
		begun.Wait()
		expect(t, a.MakeImmutable("app"), nil)
		expect(t, makers.Wait(), syscall.EPERM)
		expect(t, fs.WalkDir(b.FS(), "app", func(name string, _ fs.DirEntry, err error) error {
			if !isImmutable(b, name) {
				t.Errorf("%s is mutable", name)
			}
			return err
		}), nil)
	})
}

func TestAReadOnlyFileIsImmutableOnceItIsClosed(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		expect(t, errors.Join(a.Mkdir("published", 0o755), a.MakeImmutableWhenReadOnly("published")), nil)
		expect(t, a.WriteFile("published/whole", []byte("bytes"), 0o444), nil)
		slow := must(a.Create("published/slow"))
		expect(t, errors.Join(b.Chmod("published/slow", 0o444), errOf(slow.Write([]byte("bytes"))), slow.Close()), nil)
		for _, name := range []string{"published/whole", "published/slow"} {
			expect(t, b.Chmod(name, 0o644), nil)
			expect(t, b.Truncate(name, 0), syscall.EPERM)
			expect(t, b.Remove(name), nil)
		}
	})
}

func startTexture(t *testing.T, tree *client.FS, mode fs.FileMode) *client.File {
	expect(t, errors.Join(tree.Mkdir("published", 0o755), tree.MakeImmutableWhenReadOnly("published")), nil)
	file := must(tree.OpenFile("published/wood", os.O_WRONLY|os.O_CREATE, mode))
	must(file.Write([]byte("half")))
	return file
}

func TestOnlyItsMakersCloseMakesAFileImmutable(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		made := startTexture(t, a, 0o444)
		for _, meanwhile := range []func(){
			func() {},
			func() { time.Sleep(time.Minute) },
			func() { cluster.Kill(simcluster.AllNodes); cluster.Start(simcluster.AllNodes) },
		} {
			meanwhile()
			for _, other := range []*client.FS{b, a} {
				expect(t, must(other.OpenFile("published/wood", os.O_RDWR, 0)).Close(), nil)
				expect(t, errors.Join(other.Chmod("published/wood", 0o444), other.MakeImmutableWhenReadOnly("published")), nil)
				expect(t, errOf(made.Write([]byte("more"))), nil)
			}
		}
		if expect(t, made.Close(), nil); !isImmutable(b, "published/wood") {
			t.Error("the closed file is mutable")
		}
	})
}

func TestTheFileOfADeadMakerIsPublishedOnlyOnRequest(t *testing.T) {
	const wood = "published/wood"
	// ageByADay is also the touch, which is no request.
	ageByADay := func(tree *client.FS) error {
		time.Sleep(150 * time.Second)
		return tree.Chtimes(wood, time.Now(), time.Now().Add(-24*time.Hour))
	}
	for how, publish := range map[string]func(*client.FS) error{
		"chmod": func(tree *client.FS) error { return errors.Join(ageByADay(tree), tree.Chmod(wood, 0o444)) },
		"the folder's command": func(tree *client.FS) error {
			return errors.Join(ageByADay(tree), tree.MakeImmutableWhenReadOnly("published"))
		},
		"the file's command": func(tree *client.FS) error { return tree.MakeImmutable(wood) },
		"touch":              func(tree *client.FS) error { return errors.Join(ageByADay(tree), ageByADay(tree)) },
	} {
		t.Run(how, func(t *testing.T) {
			withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
				startTexture(t, a, 0o444)
				time.Sleep(5 * time.Second)
				cluster.Net.Crash("a", true)
				if expect(t, publish(b), nil); isImmutable(b, wood) == (how == "touch") {
					t.Errorf("the file is immutable: %v", how == "touch")
				}
			})
		})
	}
}

func TestAChmodSoonPublishesTheFileThatAClientLeftOpenAtItsClose(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, b *client.FS) {
		startTexture(t, a, 0o444)
		expect(t, a.Close(), nil)
		if time.Sleep(15 * time.Second); isImmutable(b, "published/wood") {
			t.Error("the unfinished file was published unasked")
		}
		if expect(t, b.Chmod("published/wood", 0o444), nil); !isImmutable(b, "published/wood") {
			t.Error("the file is still mutable")
		}
	})
}

func TestAChmodDoesNotPublishTheOpenFileOfAMakerWhoseConnectionsAreReset(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		file := startTexture(t, a, 0o644)
		time.Sleep(5 * time.Second)
		for _, node := range cluster.Names(simcluster.AllNodes) {
			cluster.Net.SetFirewall(string(node), true)
			cluster.Net.Reset("a", string(node))
		}
		time.Sleep(10 * time.Millisecond)
		cluster.Cut("a")
		for _, node := range cluster.Names(simcluster.AllNodes) {
			cluster.Net.SetFirewall(string(node), false)
		}
		time.Sleep(15 * time.Second)
		expect(t, b.Chmod("published/wood", 0o444), nil)
		cluster.Heal("a")
		if expect(t, errors.Join(errOf(file.Write([]byte("the rest"))), file.Close()), nil); !isImmutable(b, "published/wood") {
			t.Error("the closed file is mutable")
		}
	})
}

func TestAChmodDoesNotPublishTheOpenFileOfAMakerThatIsCutOff(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		file := startTexture(t, a, 0o644)
		cluster.Cut("a")
		for _, meanwhile := range []func(){
			func() { time.Sleep(15 * time.Second) },
			func() { time.Sleep(2 * time.Minute) },
			func() {
				cluster.Kill(simcluster.AllNodes)
				cluster.Start(simcluster.AllNodes)
				time.Sleep(150 * time.Second)
			},
			func() { cluster.Heal("a") },
		} {
			meanwhile()
			expect(t, errors.Join(b.Chmod("published/wood", 0o444), b.MakeImmutableWhenReadOnly("published")), nil)
		}
		if expect(t, errors.Join(errOf(file.Write([]byte("the rest"))), file.Close()), nil); !isImmutable(b, "published/wood") {
			t.Error("the closed file is mutable")
		}
	})
}
