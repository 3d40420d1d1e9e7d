package disaster

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

func TestOnlyALostTakeoverOfAnOpenSegmentExcusesASalvage(t *testing.T) {
	const left, lost, alsoLost = 1, 2, 3
	bothLost := []config.Replica{{Volume: lost}, {Volume: alsoLost}}
	oneLost := []config.Replica{{Volume: left}, {Volume: lost}}
	for name, c := range map[string]struct {
		segments []config.Segment
		want     bool
	}{
		"a lost takeover":      {[]config.Segment{{Replicas: oneLost}, {Replicas: bothLost}}, true},
		"no takeover":          {[]config.Segment{{Replicas: append(oneLost, config.Replica{Volume: alsoLost})}}, false},
		"one replica is lost":  {[]config.Segment{{Replicas: oneLost}, {Replicas: oneLost}}, false},
		"a handoff":            {[]config.Segment{{Replicas: oneLost}, {Replicas: bothLost, Handoff: true}}, false},
		"the old end is known": {[]config.Segment{{Replicas: oneLost, Closed: true}, {Replicas: bothLost}}, false},
	} {
		cluster := &config.Config{Shards: []config.Shard{{Segments: c.segments}}, Lost: []ident.Volume{lost, alsoLost}}
		if got := hasLostTakeover(cluster, 0); got != c.want {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}

func TestAnExcusedSalvageMustKeepWhatTheWatermarksShowCommitted(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	j := (&run{}).newJudgement()
	j.bounds[0], j.journaled = at(10), map[ident.Shard]time.Time{0: at(16)}
	j.demandOnlyCommitted(0, watermark.Series{
		Marks:     []watermark.Mark{{Pos: 5, At: at(10).UnixNano()}, {Pos: 7, At: at(12).UnixNano()}, {Pos: 9, At: at(14).UnixNano()}},
		Committed: watermark.Commit{Epoch: 1, Pos: 8},
	})
	if j.lost(&file{}, &change{acked: at(11)}, 0) == nil {
		t.Error("a change may be lost though the watermarks show it to be committed")
	}
	if err := j.lost(&file{}, &change{acked: at(13)}, 0); err != nil {
		t.Error(err)
	}
}
