package bucket_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/bucket/s3bucket"
	"github.com/shoal-fs/shoal/internal/base/hosts"
)

func TestAStoreIsReachedThoughLookUpsAreSlow(t *testing.T) {
	clearAWSSettings(t)
	defer func(system *hosts.Book) { hosts.Process = system }(hosts.Process)
	synctest.Test(t, func(t *testing.T) {
		hosts.Process = &hosts.Book{LookUp: func(context.Context, string) ([]string, error) {
			time.Sleep(10 * time.Second)
			return []string{"127.0.0.1"}, nil
		}}
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != "127.0.0.1:80" || ctx.Err() != nil {
				return nil, fmt.Errorf("the deadline covers the look-up of %s", addr)
			}
			client, server := net.Pipe()
			go func() {
				defer server.Close()
				if _, err := http.ReadRequest(bufio.NewReader(server)); err == nil {
					fmt.Fprint(server, "HTTP/1.1 200 OK\r\nETag: e\r\nContent-Length: 1\r\n\r\nx")
				}
			}()
			return client, nil
		}
		b, err := s3bucket.New(t.Context(), s3bucket.Options{URL: "s3://test", Endpoint: "http://store.test", AccessKey: "a", SecretKey: "s", Dial: dial})
		if err == nil {
			_, _, err = b.Get(t.Context(), "k", bucket.Range{})
		}
		if err != nil {
			t.Error(err)
		}
	})
}
