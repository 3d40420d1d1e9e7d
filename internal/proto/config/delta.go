package config

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Delta
//msgp:limit arrays:65536
//msgp:replace bucket.ETag with:string

// Delta brings whoever has epoch From, or any later one, up to date without the bucket.
type Delta struct {
	From ident.Epoch
	// Config is whole, except that its Shards and Changed cover only the shards in Which.
	Config Config
	Which  []ident.Shard
	ETag   bucket.ETag
}

// Since returns what has changed after an epoch. Since(0) is everything.
func (s Stored) Since(from ident.Epoch) *Delta {
	d := &Delta{From: from, Config: *s.Config, ETag: s.ETag}
	d.Config.Shards, d.Config.Changed = nil, nil
	for i, changed := range s.Changed {
		if changed > from {
			d.Which = append(d.Which, ident.Shard(i))
			d.Config.Shards = append(d.Config.Shards, s.Shards[i])
			d.Config.Changed = append(d.Config.Changed, changed)
		}
	}
	return d
}

// Apply returns the later of have and the configuration that d was taken from. have may be the zero Stored.
func (d *Delta) Apply(have Stored) (Stored, error) {
	if len(d.Config.Shards) != len(d.Which) || len(d.Config.Changed) != len(d.Which) {
		return have, errors.New("malformed configuration delta")
	}
	next := d.Config
	switch {
	case have.Config != nil && have.Epoch >= next.Epoch:
		return have, nil
	case d.From == 0:
	case have.Config == nil || have.Epoch < d.From:
		return have, fmt.Errorf("the configuration delta needs epoch %d", d.From)
	default:
		next.Shards, next.Changed = slices.Clone(have.Shards), slices.Clone(have.Changed)
		for i, shard := range d.Which {
			if int(shard) >= len(next.Shards) {
				return have, fmt.Errorf("the configuration delta names shard %d of %d", shard, len(next.Shards))
			}
			next.Shards[shard], next.Changed[shard] = d.Config.Shards[i], d.Config.Changed[i]
		}
	}
	if err := next.Validate(); err != nil {
		return have, fmt.Errorf("epoch %d from a peer: %w", next.Epoch, err)
	}
	return Stored{Config: &next, ETag: d.ETag}, nil
}
