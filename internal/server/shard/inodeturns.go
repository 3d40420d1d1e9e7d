package shard

import (
	"context"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// busyInodeError is the race that a transaction has lost for an inode which it needs alone, such as for a hard link.
type busyInodeError struct{ ino ident.Ino }

func (e *busyInodeError) Error() string {
	return fmt.Sprintf("another transaction has inode %d", e.ino)
}
func (e *busyInodeError) Unwrap() error { return namespace.ErrRaced }

// inodeTurns lets the losers of such races go one by one, the oldest first. Each waits in the inode's line with nothing held.
type inodeTurns struct{ *owner }

// check fails if an older transaction is waiting for an inode that the steps need alone.
func (t inodeTurns) check(steps []namespace.Step, since fsop.Time) error {
	for _, step := range steps {
		if step.NeedsAlone() && t.lines.hasOlder(fsop.AttrKey(step.Ino), since) {
			return &busyInodeError{step.Ino}
		}
	}
	return nil
}

// await returns once it is the transaction's turn and nothing holds the inode. Its place is then kept until it is unreserved.
func (t inodeTurns) await(ctx context.Context, req *reservationRequest) error {
	earlier, mine := t.lines.kept(req.Key, req.Since), t.lines.join(req.Key, req.Since)
	earlier.leave()
	wire.WillWait(ctx)
	err := t.commits.Await(ctx, mine.first)
	if err == nil {
		err = t.commits.Inspect(ctx, func() error {
			if t.commits.Held(req.Key) {
				return &namespace.HeldError{Key: req.Key}
			}
			t.claim(req.Key)
			return nil
		})
	}
	if err != nil {
		mine.leave()
	} else {
		mine.keepFor(reserveFor)
	}
	return err
}

// ask is await at the inode's owner, and reports whether the next try is due. A long wait ends early, so that the
// change notices what has befallen its own shard meanwhile. Its age then gives it its place again.
func (t inodeTurns) ask(ctx context.Context, req *reservationRequest) (due bool) {
	wire.WillWait(ctx)
	brief, cancel := context.WithTimeout(ctx, reserveFor)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	_, err := ask(brief, t.host, awaitInodeMethod, req.Key.Ino.Shard(), req)
	return err == nil
}
