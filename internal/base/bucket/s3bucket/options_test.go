package s3bucket

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheConnectionsOfABurstCloseThoughRequestsGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open atomic.Int32
		client := newS3HTTPClient(func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			open.Add(1)
			go func() {
				defer open.Add(-1)
				for requests := bufio.NewReader(far); ; {
					if _, err := http.ReadRequest(requests); err != nil {
						return
					}
					time.Sleep(100 * time.Millisecond)
					_, _ = far.Write([]byte("HTTP/1.1 204 No Content\r\n\r\n")) // The next read meets any error.
				}
			}()
			return near, nil
		})
		get := func() {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://127.0.0.1:1/key", nil)
			if response, err := client.Do(request); err != nil || response.Body.Close() != nil {
				t.Error(err)
			}
		}
		var burst sync.WaitGroup
		for range 200 {
			burst.Go(get)
		}
		burst.Wait()
		most := open.Load()
		for range 10 {
			time.Sleep(2 * time.Second)
			get()
		}
		if most != 200 || open.Load() != 1 {
			t.Errorf("%d of %d connections are left", open.Load(), most)
		}
		time.Sleep(time.Hour) // The last one closes.
	})
}
