package client_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestARefusedCallMakesNothingImmutable(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, b *client.FS) {
		artist := b.WithUser(client.User{UID: 1000, GID: 1000})
		nobody := b.WithUser(client.User{UID: 65534, GID: 65534})
		expect(t, errors.Join(
			artist.MkdirAll("reef/sub", 0o755), artist.WriteFile("reef/wood", nil, 0o444), a.WriteFile("reef/sub/roots", nil, 0o644),
			nobody.MkdirAll("drop/sub", 0o755), nobody.WriteFile("drop/wood", nil, 0o444), a.WriteFile("drop/sub/roots", nil, 0o644),
			a.Symlink("reef", "latest"),
		), nil)
		vendor := dialAs(t, cluster, vendorOf(t, cluster, "reef"))
		defer vendor.Close()
		squashed := dialAs(t, cluster, creds.Identity{Name: "squashed", Role: creds.Client, SquashRoot: true})
		defer squashed.Close()
		for _, fix := range []func(*client.FS, string) error{(*client.FS).MakeImmutableWhenReadOnly, (*client.FS).MakeImmutable} {
			for i, refused := range []struct {
				by   *client.FS
				path string
				with error
			}{
				{artist, "reef", syscall.EPERM},
				{squashed, "drop", syscall.EPERM},
				{a, "/", syscall.EINVAL},
				{a, "reef/..", syscall.EINVAL},
				{vendor, "/", syscall.EINVAL},
				{a, "latest", syscall.ELOOP},
				{a, "latest/", syscall.ELOOP},
				{a, "latest/././/", syscall.ELOOP},
			} {
				if err := fix(refused.by, refused.path); !errors.Is(err, refused.with) || isImmutable(a, "reef/wood") || isImmutable(a, "drop/wood") {
					t.Errorf("call %d gives %v, and should have changed nothing and given %v", i, err, refused.with)
				}
			}
		}
		expect(t, errors.Join(a.WriteFile("reef/later", nil, 0o444), a.Truncate("reef/later", 1)), nil)
	})
}

func TestAFolderLeavesAFolderForPublishingOnlyAsACopy(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, _ *client.FS) {
		expect(t, errors.Join(a.MkdirAll("textures/old", 0o755), a.Mkdir("work", 0o755), a.MakeImmutableWhenReadOnly("textures")), nil)
		expect(t, errors.Join(a.Mkdir("textures/rock", 0o755), a.Mkdir("textures/final", 0o755), a.MakeImmutable("textures/final")), nil)
		expect(t, a.Rename("textures/rock", "work/rock"), syscall.EXDEV)
		expect(t, a.Rename("textures/old", "work/old"), syscall.EXDEV)
		expect(t, a.Rename("textures/rock", "textures/old/rock"), nil)
		expect(t, a.Rename("textures/final", "work/final"), nil)
		expect(t, a.Rename("textures", "work/textures"), nil)
	})
}

func TestAFileWithNoNameLeftInAFolderForPublishingStaysMutable(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, _ *client.FS) {
		write := func(name string) error { return a.WriteFile(name, nil, 0o644) }
		expect(t, errors.Join(a.Mkdir("pub", 0o755), write("g"), a.Link("g", "pub/g"), write("pub/h"), a.Link("pub/h", "pub/h2")), nil)
		expect(t, errors.Join(a.MakeImmutableWhenReadOnly("pub"), a.MakeImmutableWhenReadOnly("pub")), nil)
		for name, history := range map[string]error{
			"a":      errors.Join(write("a"), a.Link("a", "pub/a"), a.Remove("pub/a")),
			"b":      errors.Join(write("pub/b"), a.Link("pub/b", "b"), a.Rename("pub/b", "b2")),
			"c":      errors.Join(write("c"), a.Link("c", "pub/c"), write("pub/next"), a.Rename("pub/next", "pub/c")),
			"g":      a.Remove("pub/g"),
			"pub/h":  a.Remove("pub/h2"),
			"pub/d":  errors.Join(write("d"), a.Link("d", "pub/d"), a.Remove("d")),
			"pub/e":  errors.Join(write("pub/tmp"), a.Link("pub/tmp", "pub/e"), a.Remove("pub/tmp")),
			"pub/f2": errors.Join(write("pub/f"), a.Link("pub/f", "pub/f2"), a.Rename("pub/f", "f")),
		} {
			if expect(t, errors.Join(history, a.Chmod(name, 0o444)), nil); isImmutable(a, name) != strings.HasPrefix(name, "pub/") {
				t.Errorf("%s is immutable: %v", name, isImmutable(a, name))
			}
		}
	})
}

func TestAFileStaysInPublishingIfItsOtherFolderHasJoined(t *testing.T) {
	withClients(t, func(t *testing.T, _ *simcluster.Cluster, a, _ *client.FS) {
		expect(t, errors.Join(a.Mkdir("pub", 0o755), a.Mkdir("joins", 0o755), a.Mkdir("work", 0o755), a.MakeImmutableWhenReadOnly("pub")), nil)
		// A file is made in the first of its folders, is linked into the others, and keeps only the name with a star.
		histories := []string{"joins* pub", "pub joins*", "joins joins* pub", "pub joins joins*", "work pub joins*", "pub work joins*",
			"work* pub joins", "pub joins work*", "joins pub pub work*", "work* joins joins"}
		nameOf := func(history string, i int) string {
			return fmt.Sprint(strings.TrimSuffix(strings.Fields(history)[i], "*"), "/", history, i)
		}
		for _, history := range histories {
			expect(t, a.WriteFile(nameOf(history, 0), nil, 0o644), nil)
			for i := range strings.Fields(history)[1:] {
				expect(t, errors.Join(a.Link(nameOf(history, 0), "work/link"), a.Rename("work/link", nameOf(history, i+1))), nil)
			}
		}
		for _, folder := range []string{"joins", "joins", "pub"} {
			expect(t, a.MakeImmutableWhenReadOnly(folder), nil)
		}
		for _, history := range histories {
			var kept string
			for i, folder := range strings.Fields(history) {
				if strings.HasSuffix(folder, "*") {
					kept = nameOf(history, i)
				} else {
					expect(t, a.Remove(nameOf(history, i)), nil)
				}
			}
			if expect(t, a.Chmod(kept, 0o444), nil); isImmutable(a, kept) != strings.HasPrefix(kept, "joins/") {
				t.Errorf("%s is immutable: %v", kept, isImmutable(a, kept))
			}
		}
	})
}
