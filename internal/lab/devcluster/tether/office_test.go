package tether

import (
	"io"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestAnOfficeSharesOneLongLinkToAllButItsSiteCache(t *testing.T) {
	const bytes = 1 << 20
	folder, office := t.TempDir(), Office{RoundTrip: 40 * time.Millisecond, BytesPerSecond: 10 * bytes, Inside: true}
	open := func(name string) *Tether {
		process, err := Open(filepath.Join(folder, name))
		check(t, err)
		return process
	}
	node, hub, mounts := open("node"), open(HubFile), []*Tether{open("first"), open("second")}
	download := func(from *Tether) time.Duration {
		listener, err := from.Listen(ident.NewRandom())
		check(t, err)
		defer listener.Close()
		began := time.Now()
		var all sync.WaitGroup
		for _, mount := range mounts {
			mount.SetOffice(office)
			all.Go(func() {
				if called, err := listener.Accept(); err == nil {
					_, _ = called.Write(make([]byte, bytes)) // The caller sees what is missing.
					called.Close()
				}
			})
			all.Go(func() {
				caller, err := mount.Dial(t.Context(), from.Addr())
				if err != nil {
					t.Error(err)
					return
				}
				defer caller.Close()
				if got, err := io.Copy(io.Discard, caller); got != bytes {
					t.Errorf("%d bytes arrived: %v", got, err)
				}
			})
		}
		all.Wait()
		return time.Since(began)
	}
	if download(hub); hub.BytesIn() != 0 {
		t.Errorf("%d of the site cache's bytes crossed the link", hub.BytesIn())
	}
	if took := download(node); hub.BytesIn() != 2*bytes || took < 200*time.Millisecond+office.RoundTrip {
		t.Errorf("%d bytes crossed the link in %v", hub.BytesIn(), took)
	}
}
