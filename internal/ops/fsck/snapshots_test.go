package fsck_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w *world) readPast(snapshot string, ino ident.Ino) ([]byte, error) {
	number, err := w.c.FindSnapshot(w.ctx, snapshot)
	if err != nil {
		return nil, err
	}
	data := make([]byte, 2<<20)
	n, err := w.c.Snapshot(number).Open(ino).Read(w.ctx, data, 0)
	return data[:n], err
}

// The second snapshot is taken in the middle of a flush, whose checkpoint so has its mark without the bytes before that.
func TestASalvageKeepsTheSnapshotsThatWereStored(t *testing.T) {
	for _, configurationLost := range []bool{false, true} {
		t.Run(fmt.Sprint("configurationLost=", configurationLost), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 1, Shards: 1}, func(w *world) {
				f := w.putLayered("texture")
				w.must(w.Admin().CreateSnapshot(w.ctx, "stored", nil))
				w.write(f.ino, 0, contents("second", 1<<20))
				w.must(w.Admin().Flush(w.ctx, nil))

				w.put(ident.Root, "other", 100_000)
				w.holdPacks(true)
				flushed := make(chan error, 1)
				go func() { flushed <- w.Admin().Flush(w.ctx, nil) }()
				time.Sleep(time.Second / 2)
				w.write(f.ino, 0, contents("third", 5000))
				w.must(w.Admin().CreateSnapshot(w.ctx, "unstored", nil))
				w.write(f.ino, 0, contents("fourth", 5000))
				w.holdPacks(false)
				w.must(<-flushed)
				w.Wipe(simcluster.AllNodes)

				wantError := syscall.EIO
				if configurationLost {
					w.must(w.Bucket.Delete(w.ctx, []string{config.Key}))
					wantError = syscall.ENOENT
				}
				plan := w.plan(salvage.Options{})
				if w.must(plan.Apply(w.ctx)); !slices.Equal(plan.SnapshotsGivenUp(), []string{"unstored"}) {
					w.Errorf("the salvage gives up %v", plan.SnapshotsGivenUp())
				}
				w.startAll()
				if got, err := w.readPast("stored", f.ino); !bytes.Equal(got, f.flushed) {
					w.Errorf("the stored snapshot has other bytes: %v", err)
				}
				if _, err := w.readPast("unstored", f.ino); !errors.Is(err, wantError) {
					w.Errorf("the other gives %v", err)
				}
				w.expectOnlyLostBytes()
			})
		})
	}
}

func (w *world) expectPast(snapshot string, ino ident.Ino, want []byte) {
	w.Helper()
	if got, err := w.readPast(snapshot, ino); !bytes.Equal(got, want) {
		w.Errorf("snapshot %s has other bytes: %v", snapshot, err)
	}
}

func TestARemovedFileCostsASalvageNoSnapshot(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: 2 * time.Second}, func(w *world) {
		w.put(ident.Root, "temporary", 5000)
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "temporary"}))
		frame := w.put(ident.Root, "frame", 5000)
		w.must(w.Admin().CreateSnapshot(w.ctx, "monday", nil))
		w.write(frame, 0, contents("later", 5000))
		time.Sleep(20 * time.Second)
		loseJournals(w)
		w.reconnect()
		w.expectPast("monday", frame, contents("frame", 5000))
		_, err := w.repair()
		w.must(err)
		time.Sleep(2 * fsop.KeepOpenFor) // for the purge of the removed file
		w.expectHarm()
	})
}

func TestASalvageKeepsTheSnapshotsThatAJournalHas(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1}, func(w *world) {
		frame, versions := w.put(ident.Root, "frame", 5000), [][]byte{contents("frame", 5000)}
		for i := range 3 {
			w.must(w.Admin().CreateSnapshot(w.ctx, fmt.Sprint(i), nil))
			next := slices.Clone(versions[i])
			copy(next[1000*i:], contents(fmt.Sprint(i), 1500))
			w.write(frame, 1000*i, next[1000*i:][:1500])
			versions = append(versions, next)
		}
		time.Sleep(5 * time.Second)
		w.salvageFrom(w.Names(simcluster.AllNodes)[0])
		for i := range 3 {
			w.expectPast(fmt.Sprint(i), frame, versions[i])
		}
		w.expect(frame, versions[3])
		w.expectOnlyLostBytes()
	})
}

func (w *world) expectOnlyLostBytes() {
	for _, problem := range w.check().Problems {
		if !problem.Harmless && !strings.Contains(problem.What, "a salvage found") {
			w.Errorf("fsck finds %+v", problem)
		}
	}
}

// holdPacks has the bucket refuse the PUT of the next pack, and take those of the configuration.
func (w *world) holdPacks(hold bool) {
	for _, name := range w.Names(simcluster.AllNodes) {
		w.SetProxy(name, func(bodyBytes int) error {
			if hold && bodyBytes > 50_000 {
				return errors.New("the proxy is down")
			}
			return nil
		})
	}
}

func TestDamageThatOnlySnapshotsHaveIsNamedInThem(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 4}, func(w *world) {
		shot := w.mkdir(ident.Root, "shot")
		w.must(w.Admin().CreateSnapshot(w.ctx, "sunday", nil))
		w.put(shot, "frame", 5000)
		texture := w.put(shot, "texture", 5000)
		for _, name := range []string{"monday", "tuesday", "wednesday"} {
			w.must(w.Admin().CreateSnapshot(w.ctx, name, nil))
			if name == "monday" {
				w.write(texture, 0, contents("new", 5000))
			}
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(w.c.Remove(w.ctx, root, fsop.Remove{Dir: shot, Name: "frame"}))
		w.must(w.c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "shot", NewDir: ident.Root, NewName: "moved"}))
		time.Sleep(2 * fsop.KeepOpenFor) // for the purge
		w.must(w.Admin().CreateSnapshot(w.ctx, "thursday", nil))
		w.damage(contents("frame", 5000), flip)
		w.damage(contents("texture", 5000), flip)
		w.expectHarm("/.snapshots/monday/shot/frame", "/.snapshots/monday/shot/texture", "/.snapshots/wednesday/shot/frame")
	})
}
