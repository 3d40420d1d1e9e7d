package tether

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

func linked(t *testing.T, link Link) *Tether {
	process, err := Open(filepath.Join(t.TempDir(), "tether"))
	check(t, err)
	process.SetLink(link)
	return process
}

func TestALinkDelaysByZoneAndBoundsTheSpeed(t *testing.T) {
	link := Link{Zone: 1, Within: 10 * time.Millisecond, Between: 50 * time.Millisecond, BytesPerSecond: 10 << 20}
	server := linked(t, link)
	listener, err := server.Listen(ident.NewRandom())
	check(t, err)
	defer listener.Close()
	for _, test := range []struct {
		zone  uint8
		bytes int
		delay time.Duration
		least time.Duration
	}{
		{1, 1, link.Within, link.Within},
		{2, 1, link.Between, link.Between},
		{1, 1 << 20, link.Within, link.Within + 100*time.Millisecond},
	} {
		link.Zone = test.zone
		if delay := 2 * server.shared.link.delayFrom(&net.TCPAddr{IP: link.source()}); delay != test.delay {
			t.Errorf("zone %d is %v away", test.zone, delay)
		}
		caller, err := linked(t, link).Dial(t.Context(), server.Addr())
		check(t, err)
		called, err := listener.Accept()
		check(t, err)
		sent, echoed := make([]byte, test.bytes), make(chan struct{})
		rand.Read(sent)
		go func() {
			defer close(echoed)
			_, _ = io.CopyN(called, called, int64(len(sent))) // the caller sees what is missing
			called.Close()
		}()
		began := time.Now()
		_, err = caller.Write(sent)
		check(t, err)
		got, err := io.ReadAll(caller)
		check(t, err)
		if took := time.Since(began); took < test.least || !bytes.Equal(got, sent) {
			t.Errorf("from zone %d, %d bytes of %d came back in %v", test.zone, len(got), len(sent), took)
		}
		<-echoed
		caller.Close()
	}
}
