package fsclient

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleAnnouncedOnce keeps a create from making another file than the one that was announced.
var RuleAnnouncedOnce = rule.Declare("a create that was announced, and then lost, is not made again")

// Birth is a create that the owner has logged, and that may not be committed yet. No read passes it. It either commits as it was
// announced, or is lost with its owner and fails with ESTALE. No other inode ever gets its number.
type Birth struct {
	giveUp context.CancelFunc
	over   chan struct{}
	// These are set before over is closed.
	attr fsop.Attr
	err  error
}

// Await returns the outcome. If ctx ends first, it gives the create up, and returns once that has either happened or never will.
func (b *Birth) Await(ctx context.Context) error {
	select {
	case <-b.over:
	case <-ctx.Done():
		b.giveUp()
		<-b.over
	}
	return b.err
}

// announcementKey is that of a context whose create is to be announced. Its value is a channel with room for the attributes.
type announcementKey struct{}

// BeginCreate is Create for a regular file, but may return as soon as the owner has logged it. It then returns a Birth, and nobody may
// be told that the file exists before that has succeeded. The context, and its receipt, are in use until then.
func (c *Client) BeginCreate(ctx context.Context, user fsop.User, op fsop.Create) (fsop.Attr, *Birth, error) {
	if op.Announce = level.AnnouncedCreates.Open(c.Level()); !op.Announce {
		attr, err := c.Create(ctx, user, op)
		return attr, nil, err
	}
	announced := make(chan fsop.Attr, 1)
	ctx, giveUp := context.WithCancel(context.WithValue(ctx, announcementKey{}, announced))
	b := &Birth{giveUp: giveUp, over: make(chan struct{})}
	go func() {
		defer close(b.over)
		defer giveUp()
		b.attr, b.err = c.Create(ctx, user, op)
	}()
	select {
	case <-b.over:
		return b.attr, nil, b.err
	case attr := <-announced:
		c.drafts.note(&fsop.Change{Create: &op}, &attr) // No successor will repeat this call, and it must tell of the close.
		return attr, b, nil
	}
}

// announcementsIn returns where the announcement of a context's create goes, or nil.
func announcementsIn(ctx context.Context) chan fsop.Attr {
	announced, _ := ctx.Value(announcementKey{}).(chan fsop.Attr)
	return announced
}

// announce is given each such notice. It counts only while the change's first try is in flight.
func (e *earlyAnswers) announce(notice *fsop.Announcement) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if a := e.bySeq[notice.Seq]; a != nil && a.announcements != nil && !a.announced {
		a.announced = true
		a.announcements <- notice.Attr
	}
}
