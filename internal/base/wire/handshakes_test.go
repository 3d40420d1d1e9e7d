package wire_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestHandshakesThatWaitForTheirOwnProcessAreNotGivenUp(t *testing.T) {
	simulate(t, func(f *fixture) {
		const clients = 60
		f.Net.SetDelay(30*time.Millisecond, 30*time.Millisecond)
		shared, began := wire.NewHandshakes(1), time.Now()
		var calling sync.WaitGroup
		var last *wire.Client
		for i := range clients {
			client := wire.NewClient(wire.ClientOptions{
				Network: f.Net.Host("worker"), Credential: f.Credential("worker", creds.Client), Name: fmt.Sprint("worker:", i), Handshakes: shared,
			})
			defer client.Close()
			last = client
			calling.Go(func() {
				if err := f.echo(client); err != nil {
					t.Error(err)
				}
			})
		}
		calling.Wait()
		if took, dials := time.Since(began), f.Net.Sent("worker").Dials; took < 6*time.Second || dials != clients || !last.Strained() {
			t.Errorf("%d dials took %v, and the process is strained: %v", dials, took, last.Strained())
		}
		if time.Sleep(10 * time.Second); last.Strained() {
			t.Error("the process stays strained")
		}
	})
}

func TestDialsToALostZoneHoldUpNoHandshake(t *testing.T) {
	simulate(t, func(f *fixture) {
		client := wire.NewClient(wire.ClientOptions{Network: f.Net.Host("worker"), Credential: f.Credential("worker", creds.Client), Handshakes: wire.NewHandshakes(1)})
		defer client.Close()
		f.Net.Isolate("lost")
		for port := range 100 {
			go client.Connect(f.Context(), fmt.Sprint("lost:", port), wire.Control)
		}
		time.Sleep(2 * time.Second)
		began := time.Now()
		if err := f.echo(client); err != nil || time.Since(began) > 10*time.Millisecond {
			t.Errorf("a sound node gave %v after %v", err, time.Since(began))
		}
	})
}
