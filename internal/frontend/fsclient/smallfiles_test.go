package fsclient_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// putFile makes a file of a size as a mount does, and closes it.
func putFile(ctx context.Context, c *fsclient.Client, dir ident.Ino, name string, size uint64) fsop.Attr {
	made := must(c.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644, WillClose: true}))
	f := c.Open(made.Ino)
	defer f.Close()
	f.WillClose(true)
	return must(f.Write(ctx, root, []byte("x"), size-1)).Attr
}

func putFolder(ctx context.Context, c *fsclient.Client, dir ident.Ino, name string) ident.Ino {
	return must(c.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFDIR | 0o755})).Ino
}

func TestOnlyTheKindsOfFileThatAreLargeOnAverageLeaveABusyFolder(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		away := map[string]int{}
		for i := range 120 {
			c, source := []*fsclient.Client{p.a, p.b}[i%2], uint64(20<<10)
			if i%31 == 20 {
				source = 600 << 10
			}
			for suffix, size := range map[string]uint64{"exr": 20 << 20, "exr.lock": 1, "go": source} {
				if made := putFile(ctx, c, ident.Root, fmt.Sprintf("f.%04d.%s", i, suffix), size); i >= 10 && made.Ino.Shard() != 0 {
					away[suffix]++
				}
			}
		}
		if away["exr"] < 55 || len(away) > 1 {
			p.Errorf("of 110 files of each kind, these have gone to another of 4 shards: %v", away)
		}
	})
}

func TestOnlyBoundedTreesOfSmallFilesStayOnOneShard(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		// stayed makes folders with some files each, one in the other or side by side.
		stayed := func(top ident.Ino, folders, files int, nested bool) (count int) {
			for i, parent := 0, top; i < folders; i++ {
				folder := putFolder(ctx, p.a, parent, fmt.Sprint("d", i))
				for n := range files {
					putFile(ctx, p.a, folder, fmt.Sprint(n), 100)
				}
				if folder.Shard() == parent.Shard() {
					count++
				}
				if nested {
					parent = folder
				}
			}
			return count
		}
		if count := stayed(putFolder(ctx, p.a, ident.Root, "empty"), 40, 0, true); count > 25 {
			p.Errorf("%d of 40 folders without files stayed", count)
		}
		if count := stayed(putFolder(ctx, p.a, ident.Root, "source"), 40, 3, true); count < 39 {
			p.Errorf("%d of 40 folders of a source tree stayed", count)
		}
		if count := stayed(putFolder(ctx, p.a, ident.Root, "shots"), 100, 3, false); count > 60 {
			p.Errorf("%d of 100 siblings stayed", count)
		}
		if count := stayed(putFolder(ctx, p.b, ident.Root, "theirs"), 16, 3, false); count > 12 {
			p.Errorf("%d of 16 folders stayed in one that another client has made", count)
		}
	})
}

func TestClosesShareCommitsAndALoneOneIsToldAtOnce(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		const files = 100
		first, began := putFile(ctx, p.a, ident.Root, "first", 1), time.Now()
		time.Sleep(10 * time.Millisecond)
		if next := putFile(ctx, p.a, ident.Root, "next", 1); next.Ino.Born() != first.Version+2 {
			p.Errorf("a write was record %d, and the next create %d", first.Version, next.Ino.Born())
		}
		for i := range files {
			putFile(ctx, p.a, ident.Root, fmt.Sprint(i), 1)
		}
		p.a.FlushCloses(ctx)
		others := int(putFile(ctx, p.b, ident.Root, "last", 1).Ino.Born()-first.Version) - 2*files
		if most := 8 + int(time.Since(began)/(50*time.Millisecond)); others > most || most > files/2 {
			p.Errorf("%d closes took %d records, and %d are allowed", files, others, most)
		}
	})
}

// keptDraft is a draft as a successor finds it.
type keptDraft struct {
	sync.Mutex
	fsclient.Draft
}

func (k *keptDraft) Delete() {}

func (k *keptDraft) Update(change func(*fsclient.Draft)) {
	k.Lock()
	defer k.Unlock()
	change(&k.Draft)
}

func TestASuccessorTellsOfTheClosesThatWereBeingGathered(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		left := &fsclient.Predecessor{Drafts: map[fsclient.Draft]fsclient.DraftRecord{}}
		var kept [2]keptDraft
		for i := range kept {
			written := putFile(ctx, p.a, ident.Root, fmt.Sprint(i), 1)
			kept[i].FileVersion = fsop.FileVersion{Ino: written.Ino, Version: written.DataVersion}
			left.Drafts[kept[i].Draft] = &kept[i]
		}
		successor := must(p.cluster.ClientWith(ctx, "second", fsclient.Options{Secret: wire.Secret{1}, Predecessor: left}))
		successor.Open(kept[1].Ino).WillClose(true)
		time.Sleep(fsop.KeepOpenFor)
		for i, closed := range []bool{true, false} {
			kept[i].Update(func(d *fsclient.Draft) {
				if told := d.Marked >= d.Version; told != closed {
					p.Errorf("a file is closed: %v, and its owner was told so: %v", closed, told)
				}
			})
		}
	})
}

// No local disk gives a later change an earlier time, however coarse its clock is.
func TestAChangeOfNothingIsLaterThanAStampMadeBeforeIt(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		made := must(p.a.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "file", Mode: syscall.S_IFREG | 0o600}))
		time.Sleep(time.Millisecond)
		stamp := must(p.b.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "stamp", Mode: syscall.S_IFREG | 0o600}))
		time.Sleep(time.Millisecond)
		if set := must(p.a.SetAttr(ctx, root, fsop.SetAttr{Ino: made.Ino, Mode: new(uint32(0o600))})); set.Ctime <= stamp.Ctime {
			p.Errorf("a chmod has left the change time at %d, after a stamp of %d", set.Ctime, stamp.Ctime)
		}
	})
}
