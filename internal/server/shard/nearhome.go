package shard

import (
	"math/rand/v2"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// farZones is the round trip between zones from which a frame's writes gain more than its two transactions cost.
const farZones = 400 * time.Microsecond

// nearHome returns home if its owner is in the writer's zone, and otherwise draws a shard whose owner is. Each byte then crosses
// between zones twice instead of three times, and each write is answered by whichever other zone is quicker.
func nearHome(home ident.Shard, cfg *config.Config, writer ident.Zone, random *rand.Rand) ident.Shard {
	for shard, draws := home, 0; draws <= homeDraws && writer != ""; shard, draws = ident.Shard(random.IntN(len(cfg.Shards))), draws+1 {
		if s := &cfg.Shards[shard]; len(s.Segments) > 0 {
			if node := cfg.NodeByBoot(s.Newest().Owner); node != nil && node.Zone == writer && node.State == config.Active {
				return shard
			}
		}
	}
	return home
}
