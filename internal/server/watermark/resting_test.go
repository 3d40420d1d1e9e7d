package watermark

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func TestANodeThatRestsBetweenPulsesIsNotTakenForSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, random := bucket.NewMemory(bucket.MemoryOptions{}), ident.SeededRandom(1)
		beat := func(name ident.NodeName) {
			if err := Beat(t.Context(), b, 1, name, 2, random, true); err != nil {
				t.Error(err)
			}
		}
		beat("resting")
		beat("dead")
		defer time.AfterFunc(RestFor+3*Every, func() { beat("resting") }).Stop()
		pulses, err := ReadPulses(t.Context(), config.NewStore(b, random), 1)
		if err != nil {
			t.Fatal(err)
		}
		if beating, err := pulses.Beating(t.Context()); err != nil || len(beating) != 1 || beating["resting"] != ident.Volume(2).String() {
			t.Errorf("the nodes that run are %v, with the error %v", beating, err)
		}
	})
}
