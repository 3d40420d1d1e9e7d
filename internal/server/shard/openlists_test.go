package shard

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestAHandoffPassesOnEveryClientsOpenFilesAndTheMissedOnesFirst(t *testing.T) {
	const heard, crowd, away = ident.Client(1), ident.Client(2), ident.Client(3)
	now, many := clock.Instant(0).Add(time.Hour), make([]ident.Ino, mostNamedFiles)
	for i := range many {
		many[i] = ident.Ino(100 + i)
	}
	old, next := openLists{}, openLists{}
	old.note(heard, []ident.Ino{7}, now.Add(-20*time.Second))
	old.note(heard, []ident.Ino{7}, now)
	old.note(crowd, many, now)
	old.note(away, []ident.Ino{8}, now)
	named := old.export(now, func(c ident.Client) time.Duration { return map[ident.Client]time.Duration{away: time.Minute}[c] })
	if next.inherit(named, now); !next.HasNamed(heard, 7) || !next.HasNamed(away, 8) {
		t.Errorf("the next owner knows the heard client's file: %v, and the missed one's: %v", next.HasNamed(heard, 7), next.HasNamed(away, 8))
	}
	if !next.HasNamed(crowd, many[len(many)-1]) || next.HasNamed(heard, 8) || next.HasNamed(away, 7) {
		t.Errorf("the next owner has the lists %v", next)
	}
	if len(named) > mostNamedFiles || len(next[heard]) != 1 {
		t.Errorf("%d files were passed on, and %d lists of the heard client", len(named), len(next[heard]))
	}
}
