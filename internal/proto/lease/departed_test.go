package lease

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// poll has a node hear of the holders from 1 to last.
func (n node) poll(last ident.Client) {
	sum := &attendance{}
	for holder := range last {
		sum.Present = append(sum.Present, 1+holder)
	}
	n.hearOf(sum, n.clock.Now())
}

// keepPolling is poll for a while.
func (n node) keepPolling(last ident.Client, lasting time.Duration) {
	for range lasting / attendanceEvery {
		n.poll(last)
		time.Sleep(attendanceEvery)
	}
}

// withDead returns a node on which so many holders have fallen silent.
func (w *world) withDead(name string, dead ident.Client) node {
	n := w.node(name)
	n.Expect(nil)
	n.poll(dead)
	time.Sleep(2 * silentAfter)
	return n
}

func (o *owner) exportTo(to node) []byte {
	return o.Export(Successor{Addr: to.Addr, Census: to.CensusFrom(o.node.Addr), KnowsTakeovers: true})
}

func TestTheDeadCostATableNothingAfterATakeover(t *testing.T) {
	inWorld(t, func(w *world) {
		const dead = 5000
		from, to := w.withDead("n3", dead), w.node("n4")
		for batch, most := range []int{40 * dead, 1000, 1000} {
			o := w.open(from, nil)
			if untold := o.Untold(10, 20); len(untold) == 0 || len(o.untold) > mostNamed {
				w.Fatalf("the table names %d holders, and keeps %d", len(untold), len(o.untold))
			}
			state := o.exportTo(to)
			if len(state) > most {
				w.Errorf("handoff %d of a batch carries %d bytes", 1+batch, len(state))
			}
			if w.open(to, state); len(to.Awaited()) != dead {
				w.Errorf("the successor awaits %d holders", len(to.Awaited()))
			}
		}
	})
}

func TestASuccessorLearnsOfTheSilentThoughItsFirstHandoffFails(t *testing.T) {
	inWorld(t, func(w *world) {
		const dead = 3 * mostNamed
		from, to := w.withDead("n3", dead), w.node("n4")
		w.open(from, nil).exportTo(to) // The reply is lost.
		if w.open(to, w.open(from, nil).exportTo(to)); len(to.Awaited()) != dead {
			w.Errorf("the successor awaits %d holders of %d", len(to.Awaited()), dead)
		}
	})
}

func TestTheLastHolderToComeBackIsStillUntold(t *testing.T) {
	for name, pass := range map[string]func(o *owner, to node) *owner{
		"in place":        func(o *owner, _ node) *owner { return o },
		"after a handoff": func(o *owner, to node) *owner { return o.w.open(to, o.exportTo(to)) },
		"on a node of 0.6.0": func(o *owner, to node) *owner {
			return o.w.open(to, withoutTakeover(o.Export(Successor{Addr: to.Addr})))
		},
	} {
		inWorld(t, func(w *world) {
			const cutOff, takenOverAt = 3 * mostNamed, 10
			o, joiner := w.open(w.withDead("n3", cutOff), nil), w.node("n4")
			joiner.Expect(nil)
			o.Untold(takenOverAt, 20)
			time.Sleep(time.Hour)
			o = pass(o, joiner)
			o.node.keepPolling(cutOff-1, 3*silentAfter)
			if untold := o.Untold(30, 40); len(untold) != 1 || untold[cutOff] != takenOverAt {
				w.Errorf("%s, the untold holders are %v", name, untold)
			}
			o.node.keepPolling(cutOff, 3*silentAfter)
			time.Sleep(2 * silentAfter)
			if untold := o.Untold(30, 40); len(untold) != 0 {
				w.Errorf("%s, holders that have named their files are untold at their next silence: %v", name, untold)
			}
		})
	}
}

func withoutTakeover(data []byte) []byte {
	state := must(decodeExported(data))
	state.TakenOverFor, state.TakenOverAt, state.AllTold = 0, 0, false
	return state.encode()
}

func TestAHolderOfTheBucketsListIsUntoldHoweverLateThatIsRead(t *testing.T) {
	inWorld(t, func(w *world) {
		o := w.open(w.node("n3"), nil)
		o.Untold(10, 20)
		time.Sleep(10 * time.Minute)
		o.Untold(10, 20)
		o.node.Expect(map[ident.Client]time.Duration{1: 0, 2: time.Second})
		if untold := o.Untold(10, 20); len(untold) != 2 || untold[1] != 10 {
			w.Errorf("the untold holders are %v", untold)
		}
	})
}

func TestADeadHolderAgesThroughResizes(t *testing.T) {
	inWorld(t, func(w *world) {
		const every = 50 * time.Minute
		steady, began := w.withDead("n3", 1), time.Now()
		for i := range 4 {
			time.Sleep(every)
			joiner := w.node(string(rune('a' + i)))
			joiner.Expect(map[ident.Client]time.Duration{1: steady.Awaited()[1].Truncate(time.Hour) + time.Second}) // as the bucket's list has it
			if i%2 == 0 {
				w.open(joiner, w.open(steady, nil).exportTo(joiner))
			}
			w.open(steady, w.open(joiner, nil).exportTo(steady))
			joiner.Grantor.Close()
		}
		if quiet := steady.Awaited()[1]; quiet < time.Since(began) {
			w.Errorf("after %v the holder counts as silent for %v", time.Since(began), quiet)
		}
	})
}

func TestOnlyTheSilentUsersOfAShardMayHaveSentItAChange(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.withDead("n3", 0)
		o := w.open(n, nil)
		time.Sleep(2 * fsop.KeepRepliesFor)
		n.poll(100)
		o.read(1, testKey(1))
		o.NoteUser(2)
		time.Sleep(2 * forgetAfter)
		senders := o.Senders()
		if unknown, complete := senders.Unknown(0); len(senders.Silent) != 100 || len(senders.Known) != 2 || len(unknown) > 0 || !complete {
			w.Errorf("of %d silent holders, %v have used the shard, and %v may have", len(senders.Silent), senders.Known, unknown)
		}
		if unknown, _ := w.open(n, nil).Senders().Unknown(100); len(unknown) != 100 {
			w.Errorf("after a takeover, %d holders may have used the shard", len(unknown))
		}
	})
}

func TestAReaderThatGetsNoLeaseMayStillHaveSentAChange(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.withDead("n3", 0)
		o := w.open(n, nil)
		time.Sleep(2 * fsop.KeepRepliesFor)
		n.poll(100)
		o.GrantOrNote(1) // All that it has read is about to change.
		time.Sleep(2 * forgetAfter)
		if known := o.Senders().Known; len(known) != 1 {
			w.Errorf("%v are known to have used the shard", known)
		}
	})
}

func TestTheLeasesOfAHolderThatHasLeftAreDropped(t *testing.T) {
	inWorld(t, func(w *world) {
		const keys, leaver, stayer = 3000, 1, 2
		n := w.node("n3")
		o := w.open(n, nil)
		for i := range keys {
			o.read(leaver, testKey(i))
		}
		o.read(stayer, testKey(0))
		o.read(stayer, testKey(keys))
		_, _, _ = n.serveLeave(w.Context(), creds.Identity{}, &leaveRequest{Holder: leaver}, nil)
		time.Sleep(2 * sweepEvery)
		if leases := n.Stats().Leases; leases > 3 || len(o.SilentUsers(testKey(0).Ino)) != 1 || len(o.SilentUsers(testKey(keys).Ino)) != 1 {
			w.Errorf("%d leases are left, and should be the other holder's two", leases)
		}
	})
}

func TestAHolderIsUntoldJustAsThoseThatStoodForItStopBeingSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		const last = mostNamed + 1
		o := w.open(w.withDead("n3", last), nil)
		for range 4 * 3 * silentAfter / time.Second {
			o.node.poll(mostNamed)
			if untold := o.Untold(10, 20); untold[last] == 0 && len(untold) < mostNamed {
				w.Fatalf("the untold holders are %v", untold)
			}
			time.Sleep(time.Second / 4)
		}
	})
}
