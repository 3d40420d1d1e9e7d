package journal

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// A volume takes one file of 1 MiB with each write, so these disks carry 10 MiB a second.
func TestASmallChangeDoesNotWaitForTheQueueOfPayloads(t *testing.T) {
	t.Parallel()
	setup{limit: 64 << 20, nodes: replicas}.run(t, func(w *world) {
		l, payload := w.takeover("r0", replicas), make([]byte, 128<<10)
		for _, n := range w.nodes {
			n.disk.SetLatency(100 * time.Millisecond)
		}
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		for writer := range ident.Client(128) {
			w.background.Go(func() {
				for ctx.Err() == nil {
					if release, err := l.Admit(ctx, writer+2, len(payload)); err == nil {
						pos := l.Append(nil, payload)
						release()
						_ = l.Wait(ctx, pos) // The loop notices the end.
					}
				}
			})
		}
		for range 5 {
			time.Sleep(210 * time.Millisecond)
			soon := w.within(500 * time.Millisecond)
			must(l.Admit(soon, 1, 300))()
			w.check(l.Wait(soon, appendText(l, "create")))
		}
		if !l.service.Congested() {
			t.Error("the owner does not count as congested")
		}
		stop()
		if time.Sleep(2 * congestedFor); l.service.Congested() {
			t.Error("the owner stays congested without load")
		}
	})
}

func TestAnotherLogsSmallChangePassesPayloadsThatAreOnTheirWay(t *testing.T) {
	t.Parallel()
	setup{shards: 2, nodes: replicas}.run(t, func(w *world) {
		frames, names := w.finish(w.beginTakeover(0, "r0", replicas)), w.finish(w.beginTakeover(1, "r0", replicas))
		time.Sleep(time.Second)
		w.net.SetMTU("r0", 0, 64<<10) // The payload's connections stand still.
		pos := frames.Append(nil, make([]byte, volume.MaxPayload))
		time.Sleep(time.Millisecond)
		w.check(names.Wait(w.within(10*time.Millisecond), appendText(names, "create")))
		if frames.Committed() >= pos {
			t.Fatal("the payload was not held up")
		}
		w.net.SetMTU("r0", 0, 0)
		w.write(frames, "after")
	})
}

func TestAnotherLogsPayloadPassesAConnectionThatStandsStill(t *testing.T) {
	t.Parallel()
	setup{shards: 2, nodes: replicas}.run(t, func(w *world) {
		held, other := w.finish(w.beginTakeover(0, "r0", replicas)), w.finish(w.beginTakeover(1, "r0", replicas))
		time.Sleep(time.Second)
		w.net.SetMTU("r0", 0, 64<<10)
		pos := held.Append(nil, make([]byte, spillFrom))
		time.Sleep(20 * time.Millisecond)
		w.check(other.Wait(w.within(20*time.Millisecond), other.Append(nil, make([]byte, lightOffer+1))))
		if held.Committed() >= pos {
			t.Fatal("the first payload was not held up")
		}
	})
}

func TestARecordThatOvertakesOnAnotherConnectionIsNotSentAgain(t *testing.T) {
	t.Parallel()
	setup{nodes: replicas}.run(t, func(w *world) {
		l := w.takeover("r0", replicas)
		time.Sleep(time.Second)
		envelope, addr, err := l.service.address(w.nodes["r1"].volume.ID())
		w.check(err)
		verdicts := make(chan verdict, 2)
		for _, route := range []int{firstHeavy, lightRoute} {
			o := offer{Segment: l.id, From: l.from, First: l.Last() + 1 + ident.Pos(route), Count: 1}
			batch := &offerBatch{Envelope: envelope, Serial: 1, After: uint64(route), Offers: []offer{o}, Sizes: []uint32{1, 0}}
			appendOver(route).Start(l.service.options.Peers, addr, batch, callTimeout, func(a *answerBatch, err error) {
				verdicts <- must(a, err).Answers[0].Verdict
			}, []byte("x"))
			time.Sleep(overtakeWait / 2)
		}
		if first, second := <-verdicts, <-verdicts; first != taken || second != taken {
			t.Errorf("the verdicts are %v and %v, and both should be %v", first, second, taken)
		}
	})
}

func TestABatchOfTheLastReleaseThatLacksAPayloadIsRefused(t *testing.T) {
	t.Parallel()
	setup{nodes: replicas}.run(t, func(w *world) {
		l, replica := w.takeover("r0", replicas), w.nodes["r1"].volume
		time.Sleep(time.Second)
		envelope, addr, err := l.service.address(replica.ID())
		w.check(err)
		pos := l.Last() + 1
		batch := &offerBatch{
			Envelope: envelope, Serial: 1, Offers: []offer{{Segment: l.id, From: l.from, First: pos, Count: 1}},
			Sizes: []uint32{1, 0}, Ahead: &leftOut{Number: 1, Bytes: 512 << 10},
		}
		if _, _, err := appendOver(firstHeavy).Call(w.within(time.Second), l.service.options.Peers, addr, batch, []byte("x")); !wire.Is(err, wire.Busy) {
			t.Errorf("the batch got %v", err)
		}
		if queued, _ := replica.State(volume.StreamID(l.id)); queued.Last >= pos {
			t.Error("the replica has stored a record without its payload")
		}
	})
}

func TestABatchWithTwoOffersOfOneLogDoesNotWaitForItself(t *testing.T) {
	t.Parallel()
	setup{nodes: replicas}.run(t, func(w *world) {
		l := w.takeover("r0", replicas)
		time.Sleep(time.Second)
		envelope, addr, err := l.service.address(w.nodes["r1"].volume.ID())
		w.check(err)
		batch := &offerBatch{Envelope: envelope, Serial: 2, After: 1, Sizes: []uint32{1, 0, 1, 0}}
		for next := range ident.Pos(2) {
			batch.Offers = append(batch.Offers, offer{Segment: l.id, From: l.from, First: l.Last() + 1 + next, Count: 1})
		}
		began := time.Now()
		answers, _, err := appendMethod.Call(w.within(time.Second), l.service.options.Peers, addr, batch, []byte("xy"))
		w.check(err)
		if took := time.Since(began); took >= overtakeWait || answers.Answers[1].Verdict != taken {
			t.Errorf("the batch took %v, and its second verdict is %v", took, answers.Answers[1].Verdict)
		}
	})
}
