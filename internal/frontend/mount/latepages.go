package mount

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleFailLatePages keeps a job from finishing with the old bytes that it may have read while its mount stood still.
var RuleFailLatePages = rule.Declare("a mapping fails if its pages have outlived their lease, and their bytes have changed")

// latePages finds out whether a file's pages may have shown old bytes. Nothing can take those back, so the handles that could
// use them then get no page again. The node's lock guards it.
type latePages struct {
	filledAt           clock.Instant // last
	sweptFrom, sweptBy clock.Instant // the last pages.sweep
	// The pages are known to be those of trueVersion until trueUntil.
	trueUntil   clock.Instant
	trueVersion ident.Pos
	given       pageDigest // since the last drop
}

// exposure is a handle's part of that. The node's lock guards it.
type exposure struct {
	opening   bool // Its open has found pages, and has yet to drop them if they are old.
	suspected int  // It counts the late drops whose pages are still being compared.
	misled    bool
}

// vouchForPages notes how long the pages are right for, since an ended lease no longer tells. It needs n.mu.
func (n *node) vouchForPages() {
	if until := n.pagesLeasedUntil(); until > leaseClock.Now() {
		n.late.trueUntil, n.late.trueVersion = until, n.size.Version()
	}
}

// hasLatePages reports whether the kernel has had pages past the end of their lease. It needs n.mu.
func (p *pages) hasLatePages(n *node) bool {
	if !n.answered || n.writeLease != nil {
		return false
	}
	n.vouchForPages()
	l := &n.late
	swept := l.filledAt < l.sweptFrom && l.sweptBy <= l.trueUntil
	return leaseClock.Now() > l.trueUntil && !swept && !p.watchdog.keeperDroppedIn(l.filledAt, l.trueUntil)
}

// dropIfLate comes before a job is told a size. A late page has zeros where the file has grown, which no comparison counts.
func (p *pages) dropIfLate(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.handles > 0 && p.hasLatePages(n) && RuleDropAtLapse.Kept() {
		p.drop(n)
	}
}

// noteGiven comes before the reply to each fill.
func (n *node) noteGiven(data []byte, offset uint64) {
	hashed := hashPages(data, offset)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.late.given.add(hashed)
}

// noteDropped follows each drop, before the node counts as clear. It needs n.mu.
func (p *pages) noteDropped(n *node) {
	given := n.late.given
	if n.late.given = (pageDigest{}); !p.hasLatePages(n) || !RuleFailLatePages.Kept() {
		return
	}
	var suspects []*handle
	for h := range n.open {
		if !h.opening {
			h.suspected++
			suspects = append(suspects, h)
		}
	}
	if version := n.late.trueVersion; suspects != nil {
		p.background.Go(func() { p.judge(n, suspects, version, &given) })
	}
}

// judge finds out whether the late pages of a version were old. They count as that if they cannot be compared.
func (p *pages) judge(n *node, suspects []*handle, version ident.Pos, given *pageDigest) {
	n.mu.Lock()
	defer n.mu.Unlock()
	reachable := func() bool { return n.isCovered() || n.handles == 0 || p.ctx.Err() != nil }
	for !n.awaitFor(p.ctx, clock.LeaseTerm, reachable) { // The watch is asking already.
		continue
	}
	sound := false
	if n.handles > 0 {
		n.mu.Unlock()
		sound = p.stillHas(n, version, given)
		n.mu.Lock()
	}
	for _, h := range suspects {
		h.suspected--
		h.misled = h.misled || !sound
	}
	n.wake()
}

func (p *pages) stillHas(n *node, version ident.Pos, given *pageDigest) bool {
	if now, _, err := p.client.LeaseContents(p.ctx, n.ino); err == nil && now == version {
		return true
	}
	file := p.client.Open(n.ino)
	defer file.Close()
	same, err := given.matches(p.ctx, file.Read)
	if err != nil {
		p.log.Warn("pages that outlived their lease cannot be compared with their file", "inode", n.ino, "error", err)
	}
	return same
}

// checkNotMisled is for a fill that has its leases. isRead reports whether its caller is one that late pages cannot have reached.
func (p *pages) checkNotMisled(ctx context.Context, h *handle, isRead func() bool) error {
	n := h.node
	n.mu.Lock()
	for h.suspected > 0 {
		if err := n.await(ctx); err != nil {
			n.mu.Unlock()
			return err
		}
	}
	misled := h.misled
	if n.mu.Unlock(); !misled || isRead() {
		return nil
	}
	p.log.Error("a mapping may have shown old bytes while this mount was frozen or starved, so it gets SIGBUS: run its job again", "inode", n.ino)
	return unix.EIO
}

// isCheckedRead reports whether a fill is known to be for a read which has asked the mount first, as each one before it has.
func (files *openFiles) isCheckedRead(r *request, n *node) bool {
	if !files.conn.ChecksEachRead() {
		return false
	}
	defer files.actFor(r)()
	seen := transfersOf(r)
	if len(seen) != 1 || seen[0].Writes {
		return false
	}
	_, isOfFile := seen[0].In(files.conn.Device(), uint64(n.ino))
	return isOfFile
}
