package fsclient_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// forgetAfter is long enough for a shard to drop its answers.
const forgetAfter = fsop.KeepRepliesFor * 3 / 2

func TestAChangeIsSentAgainAfterForgotten(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) {
		f := p.create(ctx, "log", []byte("a"))
		time.Sleep(forgetAfter)
		log := p.b.Open(f.Ino())
		for _, want := range []uint64{2, 1} { // only the first has a ticket from before the dropped answers
			if sent := requestsOf(p.b, func() { must(log.Append(ctx, root, []byte("b"))) }); sent != want {
				p.Errorf("an append took %d requests, want %d", sent, want)
			}
		}
		if got := string(readAll(ctx, f, 9)); got != "abb" {
			p.Errorf("the file holds %q", got)
		}
	})
}

// appendIntoALongCut returns the error of an append that is made, and whose answer is lost. The clocks skip some of the cut.
func appendIntoALongCut(ctx context.Context, p pair, skipped time.Duration) error {
	f := p.create(ctx, "log", []byte("a"))
	log := p.b.Open(f.Ino())
	must(log.Append(ctx, root, []byte("b")))
	for _, node := range p.cluster.Names("nodes") {
		p.cluster.Net.Cut(string(node), "b")
	}
	appended := make(chan error)
	go func() {
		_, err := log.Append(ctx, root, []byte("c"))
		appended <- err
	}()
	time.Sleep(time.Minute)
	p.cluster.Suspend(skipped)
	time.Sleep(forgetAfter)
	for _, node := range p.cluster.Names("nodes") {
		p.cluster.Net.Heal(string(node), "b")
	}
	err := <-appended
	if got := string(readAll(ctx, f, 9)); got != "abc" {
		p.Errorf("the file holds %q", got)
	}
	return err
}

func TestAnAnswerIsKeptForAClientThatIsCutOff(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) { p.want(appendIntoALongCut(ctx, p, 0), nil) })
}

func TestAChangeWhoseAnswerWasForgottenIsNotRepeated(t *testing.T) {
	withPair(t, func(ctx context.Context, p pair) { p.want(appendIntoALongCut(ctx, p, fsop.KeepSilentFor), syscall.EIO) })
}

func TestAChangeThatCouldNotBeSentOutlastsAnyOutage(t *testing.T) {
	for name, outage := range map[string]struct{ begin, end func(*simcluster.Cluster) }{
		"nodes are down": {
			func(c *simcluster.Cluster) { c.Crash(simcluster.AllNodes, true)() }, func(c *simcluster.Cluster) { c.Start(simcluster.AllNodes) },
		},
		"the client is cut off": {func(c *simcluster.Cluster) { c.Cut("b") }, func(c *simcluster.Cluster) { c.Heal("b") }},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(_ context.Context, p pair) {
				ctx, cancel := context.WithTimeout(p.Context(), time.Hour)
				defer cancel()
				f := p.create(ctx, "log", []byte("a"))
				time.Sleep(forgetAfter)
				outage.begin(p.cluster)
				time.Sleep(time.Minute)
				defer time.AfterFunc(fsop.KeepRepliesFor+time.Minute, func() { outage.end(p.cluster) }).Stop()
				_, err := p.b.Open(f.Ino()).Append(ctx, root, []byte("b"))
				if p.want(err, nil); string(readAll(ctx, f, 9)) != "ab" {
					p.Errorf("the file holds %q", readAll(ctx, f, 9))
				}
			})
		})
	}
}
