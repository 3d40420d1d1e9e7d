package commit

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleConfirmOvertaken keeps a dead client's last change from landing on the work of its job's rerun.
var RuleConfirmOvertaken = rule.Declare("a change that another client's has overtaken needs a sign of life from its sender")

// ErrOvertaken means that another client has changed the same thing since the caller was last known to be waiting.
var ErrOvertaken = errors.New("another client's change has overtaken this one")

// lastChanges says when each inode or name was last changed. Keys share its places, which costs only a needless round trip.
type lastChanges [127]struct {
	by          ident.Client
	at, otherAt clock.Instant // The second is for any client but that one.
}

func (l *lastChanges) placeOf(key fsop.Key) uint64 {
	return (uint64(key.Ino) + uint64(key.Name)) % uint64(len(l))
}

// forget is for a new owner, which must take anything for changed until now.
func (l *lastChanges) forget(now clock.Instant) {
	for i := range l {
		l[i].at, l[i].otherAt = now, now
	}
}

// TakeTurn notes that a client is about to change some inodes or names, or fails with ErrOvertaken. A caller that has just
// answered wire.Confirm always passes, or busier clients could starve it. Any other is taken for overtaken at another shard's
// inode. Call it from a proposal's Build.
func (p *Pipeline) TakeTurn(ctx context.Context, client ident.Client, keys []fsop.Key, confirmed bool) error {
	for _, key := range keys {
		last := p.lastChanges[p.lastChanges.placeOf(key)]
		if last.by != client {
			last.otherAt = last.at
		}
		isUnknown := key.Kind == fsop.KindAttr && key.Ino.Shard() != p.shard
		if !confirmed && (isUnknown || !wire.HeardSince(ctx, last.otherAt)) && RuleConfirmOvertaken.Kept() {
			return ErrOvertaken
		}
	}
	for _, key := range keys {
		last := &p.lastChanges[p.lastChanges.placeOf(key)]
		if last.by != client {
			last.by, last.otherAt = client, last.at
		}
		last.at = p.clock.Now()
	}
	return nil
}
