package member

import (
	"context"
	"errors"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
)

// A boot enters the configuration by its own PUT, or through a node that has found its token. So every boot that the
// configuration names uses this bucket, and only a joiner needs a token.

// RuleOneBucket keeps a node that runs on a copy of the bucket from taking any part.
var RuleOneBucket = rule.Declare("nodes talk only to those that have shown that they use the same bucket")

// Shares is wire.Kin's. It needs the bucket only for a boot that no peer has told of.
func (m *Member) Shares(ctx context.Context, boot ident.Boot) (bool, error) {
	known, replaced := m.knows(boot)
	if known || !RuleOneBucket.Kept() {
		return true, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	defer func() {
		cancel()
		<-done
	}()
	var found bool
	var err error
	go func() {
		defer close(done)
		found, err = m.lookUp(ctx, boot)
	}()
	for ; !known; known, replaced = m.knows(boot) {
		select {
		case <-done:
			return found, err
		case <-replaced:
		}
	}
	return true, nil
}

// lookUp reads the token first, since that is withdrawn only once the configuration has the boot.
func (m *Member) lookUp(ctx context.Context, boot ident.Boot) (bool, error) {
	if found, err := m.o.Store.Holds(ctx, config.Token(boot)); found || err != nil {
		return found, err
	}
	stored, err := m.o.Store.Load(ctx)
	if err != nil {
		return false, err
	}
	m.install(stored)
	known, _ := m.knows(boot)
	return known, nil
}

// knows also counts the boots that have lately left, which must still be able to hear of that.
func (m *Member) knows(boot ident.Boot) (known bool, replaced <-chan struct{}) {
	stored, replaced := m.current()
	for _, tally := range stored.Tallies {
		known = known || tally.Boot == boot
	}
	return known || stored.NodeByBoot(boot) != nil, replaced
}

// deposit stores this boot's token. It waits out a bucket that does not answer.
func (m *Member) deposit(ctx context.Context) (withdraw func(context.Context), err error) {
	for {
		if withdraw, err = m.o.Store.Deposit(ctx, config.Token(m.o.Boot)); err == nil {
			return withdraw, nil
		} else if m.ctx.Err() != nil {
			return nil, ErrClosed
		}
		m.o.Log.Warn("waiting for the bucket to take a write", "error", err)
		if ended := clock.Sleep(ctx, askPause); ended != nil {
			return nil, errors.Join(ended, err)
		}
	}
}

func errOtherBucket(n *config.Node) error {
	return fmt.Errorf("node %s runs at %s on another bucket than this one, so one is a copy of the other: check --bucket and --endpoint. "+
		"To start a cluster of its own on a copy, first run `shoal salvage` on that", n.Name, n.Addr)
}

func (m *Member) answerWitness(ctx context.Context, _ creds.Identity, asked *control.Token, _ []byte) (*wire.Empty, [][]byte, error) {
	switch found, err := m.o.Store.Holds(ctx, config.Token(asked.Number)); {
	case err != nil:
		return nil, nil, wire.Errorf(wire.Busy, "node %s cannot read the bucket: %v", m.o.Name, err)
	case !found:
		return nil, nil, wire.Errorf(wire.Stale, "node %s uses another bucket", m.o.Name)
	}
	return &wire.Empty{}, nil, nil
}
