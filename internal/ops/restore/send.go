package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// RuleKnownSizes finds a pack that both buckets have cut to the same length.
var RuleKnownSizes = rule.Declare("a backup passes over no pack that is shorter than its checkpoint says")

// RuleReadRunsBack finds damage to the target's metadata, with which no file could be restored.
var RuleReadRunsBack = rule.Declare("every backup checks the target's copy of every run")

// send is the sender of a backup. Other backups share the vault's objects, and may need other parts of them. So the vault's copy is
// judged by its own checksums, and only a copy that has lost nothing replaces it.
func (b backup) send(ctx context.Context, s *shard, needs *inventory, object chunk.Object, held int64) (sent bool, _ error) {
	if _, isPack := needs.packs[object]; isPack && !b.verify && b.seemsWhole(s, needs, object) {
		return false, nil
	} else if isPack {
		return b.sendPack(ctx, s, needs, object, held)
	}
	if held > 0 && RuleReadRunsBack.Kept() {
		if sound, err := needs.snapshot.IsSoundIn(ctx, object, s.to); sound || err != nil {
			return false, err
		}
	} else if held > 0 {
		return false, nil
	}
	return true, s.copyRun(ctx, needs, object)
}

// seemsWhole reports whether nothing speaks against the vault's copy of a pack, short of reading it. The source's may be cut too.
func (b backup) seemsWhole(s *shard, needs *inventory, object chunk.Object) bool {
	held := needs.held[object]
	return held > 0 && held == needs.sizes[object] && (held >= needs.listed[object] || !RuleKnownSizes.Kept()) && !b.turn.faulty[tier.Key(s.id, object)]
}

func (b backup) sendPack(ctx context.Context, s *shard, needs *inventory, pack chunk.Object, held int64) (sent bool, err error) {
	key := tier.Key(s.id, pack)
	var kept *tier.PackCopy
	if held > 0 {
		if kept, err = s.to.FetchPack(ctx, s.id, pack, held, needs.entries(pack)); err != nil || kept.Fault == nil {
			return false, err
		}
	}
	source, err := s.fetchPack(ctx, needs, pack)
	if err != nil {
		return false, err
	} else if source.Fault == nil {
		return true, source.Put(ctx, s.to)
	}
	if sent = kept == nil; sent && source.Damage != nil {
		s.plan.addFlaw(Flaw{Key: key, What: describe(source.Damage)})
		return false, nil
	}
	if err = b.turn.noteFaulty(ctx, key); err == nil && sent {
		if err = source.Put(ctx, tier.New(tier.Options{Bucket: onlyAdding{b.o.Target}, Impatient: true, Random: b.o.Random, Log: b.o.Log})); err == nil {
			kept, err = s.to.FetchPack(ctx, s.id, pack, needs.sizes[pack], needs.entries(pack))
		}
	}
	if err == nil && kept.Damage != nil {
		s.plan.addFlaw(Flaw{Key: key, What: fmt.Sprintf("is damaged, and so cannot replace the target's copy, which %s", describe(kept.Damage))})
	}
	return sent, err
}

// onlyAdding is a bucket in which a PUT leaves alone any object that is there.
type onlyAdding struct{ bucket.Bucket }

func (b onlyAdding) Put(ctx context.Context, key string, data []byte, _ bucket.Condition) (bucket.ETag, error) {
	etag, err := b.Bucket.Put(ctx, key, data, bucket.IfAbsent)
	if errors.Is(err, bucket.ErrCondition) {
		err = nil
	}
	return etag, err
}

// unarchived is a bucket that does not list its archived objects. No restore could read those, so a backup sends them again.
type unarchived struct{ bucket.Bucket }

func (b unarchived) List(ctx context.Context, prefix, after string) (page []bucket.Object, more bool, err error) {
	for more = true; more && err == nil && len(page) == 0; {
		if page, more, err = b.Bucket.List(ctx, prefix, after); len(page) > 0 {
			after = page[len(page)-1].Key
		}
		page = slices.DeleteFunc(page, func(o bucket.Object) bool { return o.Archived })
	}
	return page, more, err
}
