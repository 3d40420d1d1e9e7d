package journal

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestASmallChangeDoesNotWaitForTheQueueOfPayloads(t *testing.T) {
	knownbug.OnRequest(t, "J32")
	changeBesidePayloads(t, 5)
}

func TestASmallChangeDoesNotWaitForTheQueueOfABurstThatHasJustBegun(t *testing.T) {
	changeBesidePayloads(t, 2)
}

// A volume takes one file of 1 MiB with each write, so these disks carry 10 MiB a second.
func changeBesidePayloads(t *testing.T, changes int) {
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
		for range changes {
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

func TestAPayloadThatWasSentAheadIsStoredWholeWhateverBecomesOfItsPieces(t *testing.T) {
	t.Parallel()
	setup{nodes: replicas}.run(t, func(w *world) {
		l := w.takeover("r0", replicas)
		for _, mishap := range []string{"none", "reset", "cut short", "other payload"} {
			time.Sleep(2 * aheadFor)
			payload := payloadOf([]byte(mishap), 512<<10)
			arriving := l.SendAhead(payload)
			for end := 128 << 10; end < len(payload) || end == len(payload) && mishap != "cut short"; end += 128 << 10 {
				arriving.Reached(end)
				if time.Sleep(10 * time.Microsecond); mishap == "reset" && end == 256<<10 {
					w.net.Reset("r0", "r1")
				}
				time.Sleep(20 * time.Millisecond)
			}
			switch arriving.End(); mishap {
			case "none":
				w.net.SetMTU("r0", 0, 64<<10) // The payload cannot be sent again.
			case "other payload":
				payload = payloadOf([]byte("another"), len(payload))
			}
			pos := l.Append([]byte(mishap), payload)
			w.check(l.Wait(w.within(time.Second), pos))
			time.Sleep(time.Second)
			for name, n := range w.nodes {
				if got, err := n.volume.Read(volume.StreamID(l.id), pos, volume.Whole); err != nil || !bytes.Equal(got.Payload, payload) {
					t.Errorf("with the mishap %q, %s has %d bytes that differ: %v", mishap, name, len(got.Payload), err)
				}
			}
			w.net.SetMTU("r0", 0, 0)
		}
	})
}
