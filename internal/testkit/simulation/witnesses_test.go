package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// cutPowerAfterAWrite has a client make the file "last", of which the watermarks do not learn, and then restarts every node.
// With goBack the disks come back without that file.
func (w world) cutPowerAfterAWrite(writer *fsclient.Client, goBack bool) (earlier, last *file) {
	earlier = w.newFile(writer, ident.Root, "earlier", 100)
	time.Sleep(time.Second)
	w.CutBucket(simcluster.AllNodes)
	old := map[ident.NodeName]simdisk.Snapshot{}
	for _, name := range w.Names(simcluster.AllNodes) {
		old[name] = w.Disk(name).Snapshot()
	}
	last = w.newFile(writer, ident.Root, "last", 100)
	w.Kill(simcluster.AllNodes)
	for name, snapshot := range old {
		if goBack {
			w.Disk(name).Rollback(snapshot)
		}
	}
	w.HealBucket(simcluster.AllNodes)
	time.Sleep(5 * time.Second) // for the client's leases to run out
	w.Start(simcluster.AllNodes)
	return earlier, last
}

func TestAClientThatOutlivesOldDisksStopsTheShard(t *testing.T) {
	if ranAlone(t) {
		return
	}
	lookUp := func(ctx context.Context, c *fsclient.Client) error {
		_, err := c.Lookup(ctx, ident.Root, "other")
		return errors.Join(errors.New("a look-up is answered"), err)
	}
	create := func(ctx context.Context, c *fsclient.Client) error {
		_, err := c.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "new", Mode: syscall.S_IFREG})
		return errors.Join(errors.New("a change is answered"), err)
	}
	moveOn := func(w world) {
		w.must(w.AwaitSettled(w.ctx))
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(w.handOff())
		w.Kill(simcluster.AllNodes)
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
	}
	for name, test := range map[string]struct {
		before func(world)
		call   func(context.Context, *fsclient.Client) error
	}{
		"a look-up that waits for the takeover":       {func(world) {}, lookUp},
		"a change that waits for the takeover":        {func(world) {}, create},
		"a look-up after a handoff and another crash": {moveOn, lookUp},
		"a change after a handoff and another crash":  {moveOn, create},
	} {
		t.Run(name, func(t *testing.T) {
			outcome := func() (violation error) {
				inWorld(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: time.Hour}, func(w world) {
					writer := w.client("writer")
					earlier, _ := w.cutPowerAfterAWrite(writer, true)
					test.before(w)
					ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
					defer cancel()
					if err := test.call(ctx, writer); ctx.Err() == nil || !w.config().Stranded(0) {
						violation = fmt.Errorf("the shard is not stranded: %w", err)
						return
					}
					w.staysStrandedUntilASalvage(writer, earlier)
				})
				return violation
			}
			if err := outcome(); err != nil {
				t.Error(err)
			}
			defer journal.RuleHearClients.Omit()()
			if outcome() == nil {
				t.Error("nothing went wrong without the rule")
			}
		})
	}
}

func TestASuccessorOfAClientThatOutlivesOldDisksStopsTheShard(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ goBack, inherits, stranded bool }{
		"old disks":                        {goBack: true, inherits: true, stranded: true},
		"a plain power cut":                {inherits: true},
		"old disks, and nothing inherited": {goBack: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, simcluster.Options{Seed: 1, Shards: 1, FlushAfter: time.Hour}, func(w world) {
				var mu sync.Mutex
				var kept fsclient.Witnessed
				writer, err := w.ClientWith(w.ctx, "writer", fsclient.Options{
					Secret: wire.Secret{1},
					Witnessing: func(_ ident.Shard, update func(*fsclient.Witnessed)) {
						mu.Lock()
						defer mu.Unlock()
						update(&kept)
					},
				})
				w.must(err)
				w.cutPowerAfterAWrite(writer, test.goBack)
				writer.Close()
				left := new(fsclient.Predecessor)
				if test.inherits {
					left.Witnessed = map[ident.Shard]fsclient.Witnessed{0: kept}
				}
				successor, err := w.ClientWith(w.ctx, "writer", fsclient.Options{Secret: wire.Secret{1}, Predecessor: left})
				w.must(err)
				ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
				defer cancel()
				_, err = successor.Lookup(ctx, ident.Root, "last")
				if waited, stranded := ctx.Err() != nil, w.config().Stranded(0); waited != test.stranded || stranded != test.stranded {
					t.Errorf("the look-up gave %v, and the shard is stranded: %v", err, stranded)
				}
			})
		})
	}
}

func (w world) staysStrandedUntilASalvage(witness *fsclient.Client, kept *file) {
	w.Kill(simcluster.AllNodes)
	w.Start(simcluster.AllNodes)
	ctx, cancel := context.WithTimeout(w.ctx, 20*time.Second)
	defer cancel()
	if kept.check(ctx, w.client("stranger")) == nil {
		w.Error("after a restart the shard serves again")
	}
	options := salvage.Options{Bucket: w.Bucket, Client: w.Admin().Client, Random: ident.SeededRandom(7), Cluster: w.Credential(creds.Admin).Cluster()}
	plan, err := options.Examine(w.ctx)
	w.must(err)
	if bound := plan.KeptBefore(); !bound.IsZero() {
		w.Errorf("the salvage says that it keeps all from before %v", bound)
	}
	w.must(plan.Apply(w.ctx))
	w.must(kept.check(w.ctx, witness))
	w.newFile(witness, ident.Root, "afterwards", 100)
}

func TestAPlainPowerCutIsNotTakenForOldDisks(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		writer := w.client("writer")
		_, last := w.cutPowerAfterAWrite(writer, false)
		w.must(last.check(w.ctx, writer))
		w.must(last.append(w.ctx, writer, 100))
		w.must(w.AwaitSettled(w.ctx))
	})
}

func TestAClientThatMayOnlyReadCannotStopAShard(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		_, last := w.cutPowerAfterAWrite(w.client("writer"), false)
		w.must(w.AwaitSettled(w.ctx))
		liar := wire.NewClient(wire.ClientOptions{Network: w.Net.Host("liar"), Credential: w.Credential(creds.ReadOnly)})
		defer liar.Close()
		addr, skipped := w.config().NodeByName(ident.NodeName(w.owner(ident.Root))).Addr, last.ino.Born()+1000
		if _, _, err := fsop.Testify.Call(w.ctx, liar, addr, &fsop.Testimony{Committed: skipped}); !wire.Is(err, wire.Denied) {
			w.Errorf("its word gave %v", err)
		}
		w.must(last.append(w.ctx, w.client("other"), 100))
	})
}
