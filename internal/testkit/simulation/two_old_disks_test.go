package simulation_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// Two disks come back without their last records, which the third never had. Nothing can bring those back. But the new
// owner must not give their positions out again, since positions are inode numbers and the names of chunks.
func TestAFileMadeAfterTwoDisksWentBackHasItsOwnBytes(t *testing.T) {
	if ranAlone(t) {
		return
	}
	defer journal.RuleHearClients.Omit()() // as if the writer had exited, and the reader might only read
	if err := fileMadeAfterTwoDisksWentBack(t); err != nil {
		t.Error(err)
	}
	defer journal.RuleSkipUnvouched.Omit()()
	if fileMadeAfterTwoDisksWentBack(t) == nil {
		t.Error("nothing went wrong without the rule")
	}
}

func fileMadeAfterTwoDisksWentBack(t *testing.T) (violation error) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		writer, reader := w.client("writer"), w.client("reader")
		w.create(writer, ident.Root, "earlier", syscall.S_IFREG)
		time.Sleep(time.Second)
		put := func(ctx context.Context, name string, data []byte) (*file, error) {
			attr, err := writer.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644})
			if err == nil {
				_, err = writer.Open(attr.Ino).Write(ctx, root, data, 0)
			}
			return &file{attr.Ino, data}, err
		}

		owner := w.owner(ident.Root)
		others := w.nodesBut(owner)
		old := map[string]simdisk.Snapshot{}
		for _, name := range []string{owner, others[0]} {
			old[name] = w.Disk(ident.NodeName(name)).Snapshot()
		}
		w.Net.Cut(owner, others[1]) // it lags by some milliseconds
		lost, err := put(w.ctx, "lost", bytes.Repeat([]byte("lost"), 25))
		w.must(err)
		w.must(lost.check(w.ctx, reader))
		w.Kill(simcluster.AllNodes)
		w.Net.HealAll()
		for name, snapshot := range old {
			w.Disk(ident.NodeName(name)).Rollback(snapshot)
		}
		w.Start(simcluster.AllNodes)

		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		made, err := put(ctx, "new", bytes.Repeat([]byte("new!"), 25))
		w.must(err)
		if made.ino == lost.ino {
			violation = fmt.Errorf("the new file has the number of the lost one, %d, which its writer still has open", lost.ino)
		}
		got := make([]byte, len(made.want))
		if _, err := reader.Open(made.ino).Read(w.ctx, got, 0); err != nil || !bytes.Equal(got, made.want) {
			violation = errors.Join(violation, err, fmt.Errorf("the new file reads as %.12q, and was written as %.12q", got, made.want))
		}
	})
	return violation
}

// Every journal disk is put back from a snapshot, so only the bucket knows that the log had come further.
func TestDisksThatGoBackBySecondsStopTheShard(t *testing.T) {
	if ranAlone(t) {
		return
	}
	outcome := func() (violation error) {
		inWorld(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: time.Hour}, func(w world) {
			writer := w.client("writer")
			earlier := w.newFile(writer, ident.Root, "earlier", 100)
			time.Sleep(time.Second)
			old := map[ident.NodeName]simdisk.Snapshot{}
			for _, name := range w.Names(simcluster.AllNodes) {
				old[name] = w.Disk(name).Snapshot()
			}
			w.newFile(writer, ident.Root, "lost", 100)
			time.Sleep(2 * watermark.Every)
			w.Kill(simcluster.AllNodes)
			for name, snapshot := range old {
				w.Disk(name).Rollback(snapshot)
			}
			w.Start(simcluster.AllNodes)

			ctx, cancel := context.WithTimeout(w.ctx, 15*time.Second)
			defer cancel()
			if earlier.check(ctx, w.client("reader")) == nil || !w.config().Stranded(0) {
				violation = fmt.Errorf("the shard is served, or not stranded: %q", w.status().Problems)
			}
		})
		return violation
	}
	if err := outcome(); err != nil {
		t.Error(err)
	}
	defer journal.RuleAskTheWitness.Omit()()
	if outcome() == nil {
		t.Error("nothing went wrong without the rule")
	}
}
