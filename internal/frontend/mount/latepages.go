package mount

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleFailLatePages keeps a job from finishing with the old bytes that it may have read while its mount stood still.
var RuleFailLatePages = rule.Declare("a mapping fails if its pages have outlived their lease, and its file has changed")

// latePages finds out whether a file's pages may have shown old bytes. Nothing can take those back, so the handles that were open
// then get no page again. The node's lock guards it.
type latePages struct {
	filledAt           clock.Instant // last
	sweptFrom, sweptBy clock.Instant // the last pages.sweep
	// The pages are known to be those of trueVersion until trueUntil.
	trueUntil   clock.Instant
	trueVersion ident.Pos

	suspects       []*handle // open at a drop that came too late, while it is not known whether the file has changed
	suspectVersion ident.Pos
	misled         []*handle
}

// vouchForPages notes how long the pages are right for, since an ended lease no longer tells. It needs n.mu.
func (n *node) vouchForPages() {
	if until := n.pagesLeasedUntil(); until > leaseClock.Now() {
		n.late.trueUntil, n.late.trueVersion = until, n.sizeVersion
	}
}

// noteDropped follows each drop, before the node counts as clear. It needs n.mu.
func (p *pages) noteDropped(n *node) {
	n.vouchForPages()
	l := &n.late
	inTime := leaseClock.Now() <= l.trueUntil || l.filledAt < l.sweptFrom && l.sweptBy <= l.trueUntil || p.watchdog.keeperDroppedIn(l.filledAt, l.trueUntil)
	if inTime || !n.answered || n.writeLease != nil {
		return
	}
	if l.suspects == nil && RuleFailLatePages.Kept() {
		l.suspects, l.suspectVersion = slices.Collect(maps.Keys(n.open)), l.trueVersion
	}
}

// judgeSuspects is for a file whose version has just come under a lease. It needs n.mu.
func (n *node) judgeSuspects() {
	l := &n.late
	if n.sizeVersion > l.suspectVersion {
		l.misled = append(l.misled, l.suspects...)
	}
	l.suspects = nil
	l.misled = slices.DeleteFunc(l.misled, func(h *handle) bool { _, open := n.open[h]; return !open })
}

// checkNotMisled is for a fill that has its leases.
func (p *pages) checkNotMisled(h *handle) error {
	n := h.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.judgeSuspects(); !slices.Contains(n.late.misled, h) {
		return nil
	}
	p.log.Error("a mapping may have shown old bytes while this mount was frozen or starved, so it gets SIGBUS: run its job again", "inode", n.ino)
	return unix.EIO
}
