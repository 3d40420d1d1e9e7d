package client_test

import (
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestCallsThatCloseCutsOffSayThatItIsClosed(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		log := must(a.OpenFile("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
		cluster.Cut("a")
		time.AfterFunc(time.Second, func() { _ = a.Close() })
		for _, size := range []int{2 << 20, 1, 2 << 20} {
			expect(t, errOf(log.Write(make([]byte, size))), fs.ErrClosed)
		}
	})
}
