package fsclient_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// thinLink is a network on which all of a host's connections share one rate of receiving.
type thinLink struct {
	wire.Network
	speed *rate.Limiter
}

type thinConn struct {
	net.Conn
	speed *rate.Limiter
}

func (l thinLink) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := l.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return thinConn{conn, l.speed}, nil
}

func (c thinConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.speed.Burst())])
	time.Sleep(c.speed.ReserveN(time.Now(), n).Delay())
	return n, err
}

func TestStreamsOnAFullLinkNeitherQueueForLongNorCrossItTwice(t *testing.T) {
	withFreshFile(t, func(t *testing.T, f *freshFile) {
		const streams, bytesPerSecond = 6, 8 << 20
		ctx, want := t.Context(), bytes.Repeat(f.data, 3)
		writer, _ := f.reader()
		reader, err := f.cluster.ClientWith(ctx, "thin", fsclient.Options{
			Zone: "a", CacheBytes: 512 << 20, Network: thinLink{f.cluster.Net.Host("thin"), rate.NewLimiter(bytesPerSecond, 64<<10)},
		})
		f.check(err)
		defer time.Sleep(time.Second) // The link's last reads end.
		defer reader.Close()
		var files []*fsclient.File
		for i := range streams {
			attr, err := writer.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFREG | 0o644})
			f.check(err)
			_, err = writer.Open(attr.Ino).Write(ctx, fsop.User{}, want, 0)
			f.check(err)
			files = append(files, reader.Open(attr.Ino))
		}
		time.Sleep(5 * time.Second) // The files get leases again.
		var reading sync.WaitGroup
		for _, file := range files {
			reading.Go(func() {
				got := make([]byte, 128<<10)
				for at := 0; at < len(want); at += len(got) {
					began := time.Now()
					n, err := file.Read(ctx, got, uint64(at))
					if took := time.Since(began); err != nil || !bytes.Equal(got[:n], want[at:min(at+len(got), len(want))]) || took > 2500*time.Millisecond {
						t.Errorf("the read at %d took %v, or is wrong: %v", at, took, err)
					}
				}
			})
		}
		reading.Wait()
		if sent := f.traffic().Bytes; sent > streams*uint64(len(want))*101/100 {
			t.Errorf("the nodes sent %d bytes for %d", sent, streams*len(want))
		}
	})
}
