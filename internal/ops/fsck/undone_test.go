package fsck_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestADescriptorFromBeforeASalvageReadsNoFileInWhichItUndidAWrite(t *testing.T) {
	for _, kept := range []bool{true, false} {
		if !kept {
			defer fsclient.RuleNoReadAcrossUndo.Omit()()
		}
		simulateAlone(t, simcluster.Options{Seed: 100, Shards: 1}, func(w *world) {
			texture, sound := w.put(ident.Root, "texture", 1000), w.put(ident.Root, "sound", 1000)
			w.must(w.Admin().Flush(w.ctx, nil))
			w.write(texture, 0, contents("lost", 2000))
			read := func(f *fsclient.File, offset uint64) error {
				_, err := f.Read(w.ctx, make([]byte, 4), offset)
				return err
			}
			reader, idle, bystander := w.c.Open(texture), w.c.Open(texture), w.c.Open(sound)
			w.must(errors.Join(read(reader, 0), read(bystander, 0)))
			inode, _, err := w.c.Stat(w.ctx, texture)
			w.must(err)
			idle.OpenedAt(inode.Version)
			inherited := w.c.OpenHolding(fsclient.Holding{Ino: texture, ID: 1, Began: inode.Version}, nil)
			w.checkpointRootWithoutBytes()
			loseJournals(w)

			for name, f := range map[string]*fsclient.File{"reader": reader, "idle": idle, "inherited": inherited} {
				for _, offset := range []uint64{0, 1500} { // The second is past the end to which the file has been cut.
					if err := read(f, offset); errors.Is(err, syscall.EIO) != kept {
						w.Errorf("the rule is kept (%v), and the %s descriptor gives %v at %d", kept, name, err, offset)
					}
				}
			}
			w.must(read(bystander, 0))
			w.expect(texture, contents("texture", 1000))
		})
	}
}
