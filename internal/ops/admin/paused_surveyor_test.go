package admin_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestACommandOutlastsTheNodeThatItHasJustFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, err := simcluster.Up(t.Context(), simcluster.Options{Shards: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		if err := cluster.Admin().CreateSnapshot(t.Context(), "connects", nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		const oneWay = 10 * time.Millisecond
		cluster.Net.SetDelay(oneWay, oneWay)
		time.AfterFunc(2*oneWay+oneWay/2, func() { cluster.Pause("n0") }) // The survey is then on its way.
		defer cluster.Resume("n0")
		if err := cluster.Admin().CreateSnapshot(t.Context(), "hourly", nil); err != nil {
			t.Error(err)
		}
	})
}
