package fsclient

import (
	"cmp"
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// ReliesOn returns the lowest version that RelyOn has been given, or zero.
func (f *File) ReliesOn() ident.Pos { return ident.Pos(f.began.Load()) }

// RelyOn has later changes through f fail with EIO if a salvage has come after a version of the file. Each change does so for its own.
func (f *File) RelyOn(version ident.Pos) {
	if began := f.ReliesOn(); version == 0 || began != 0 && began <= version {
		return
	}
	t := &f.client.locks
	t.mu.Lock()
	defer t.mu.Unlock()
	f.began.Store(uint64(min(version, cmp.Or(f.ReliesOn(), version))))
	var held *tenure
	if l := t.byInode[f.ino]; l != nil {
		held = l.tenure
	}
	f.saveHolding(held)
}

// leastLeap is less than a salvage adds to every version of its shard.
const leastLeap = 1 << 31

// CheckKept fails with EIO if a salvage has come between what f relies on and a version of the file that the caller has
// seen. It needs a message only if the versions are a leap apart, as they also are after a power cut.
func (f *File) CheckKept(ctx context.Context, user fsop.User, seen ident.Pos) error {
	if began := f.ReliesOn(); began == 0 || seen < began+leastLeap {
		return nil
	}
	_, err := f.change(ctx, &fsop.Change{User: user, Write: &fsop.Write{Ino: f.ino, Sum: chunk.Sum(nil)}}, nil)
	return err
}

// CheckKeptOutOfReach is CheckKept for a file that gives ESTALE. That has been lost, unless it has only left the client's project.
func (f *File) CheckKeptOutOfReach(ctx context.Context) error {
	if f.client.facts.Root == ident.Root {
		return syscall.EIO
	}
	salvagedAt, err := f.client.salvagedAt(ctx, f.ino.Shard())
	if began := f.ReliesOn(); err == nil && began != 0 && began < salvagedAt {
		return syscall.EIO
	}
	return err
}

func (c *Client) salvagedAt(ctx context.Context, shard ident.Shard) (ident.Pos, error) {
	reply, err := call(ctx, c, fsop.CheckDrafts, shard, &fsop.DraftsRequest{Shard: shard})
	if err != nil {
		return 0, err
	}
	return reply.SalvagedAt, nil
}

// ConfirmKept is CheckKept for the file's present version. A salvage outlasts every lease, so it sends nothing while the
// file's attributes are leased, or within a lease's term of a change that the owner has accepted through f.
func (f *File) ConfirmKept(ctx context.Context, user fsop.User) error {
	if f.ReliesOn() == 0 || f.client.clock.Now() < clock.Instant(f.confirmedUntil.Load()) {
		return nil
	}
	inode, _, err := f.client.Stat(ctx, f.ino)
	if err != nil {
		return err
	}
	return f.CheckKept(ctx, user, inode.Version)
}

// SavedVersion returns the version of the bytes that the owner has of a file. It recalls no write lease.
func (c *Client) SavedVersion(ctx context.Context, file ident.Ino) (ident.Pos, error) {
	reply, err := call(ctx, c, fsop.Xattrs, file.Shard(), &fsop.InodeRequest{Ino: file})
	if err != nil {
		return 0, err
	}
	return reply.Attr.DataVersion, nil
}

// IsWrittenSince reports whether a file's bytes are known to have changed since a version. A salvage raises every version too,
// which does not count, though an earlier release may have stored that.
func (c *Client) IsWrittenSince(ctx context.Context, file fsop.FileVersion) bool {
	now, _, err := c.Stat(ctx, file.Ino)
	if err != nil || now.DataVersion <= file.Version {
		return false
	}
	shard := file.Ino.Shard()
	reply, err := call(ctx, c, fsop.CheckDrafts, shard, &fsop.DraftsRequest{Shard: shard, File: &file.Ino})
	return err == nil && (now.DataVersion > reply.SalvagedAt || reply.LastWrite > file.Version && reply.LastWrite != reply.SalvagedAt)
}

// RuleNoReadAcrossUndo keeps a reader from mixing what it had before a salvage with older bytes.
var RuleNoReadAcrossUndo = rule.Declare("a descriptor from before a salvage reads nothing of a file in which that undid a write")

// OpenedAt tells f the file's version as it is opened. Without that, f counts as opened at its first read or change.
func (f *File) OpenedAt(version ident.Pos) {
	if f.opened.Load() == 0 {
		f.opened.CompareAndSwap(0, uint64(version))
	}
}

// checkNotUndone fails with EIO if a salvage has undone a write to the file since f was opened. A salvage outlasts every
// lease, so the attributes that a read goes by always show that.
func (f *File) checkNotUndone(file *fsop.Attr) error {
	f.OpenedAt(file.DataVersion)
	if f.OpenedBefore(file.UndoneAt) && RuleNoReadAcrossUndo.Kept() {
		return syscall.EIO
	}
	return nil
}

// OpenedBefore reports whether f is known to have been open at a lower version of the file.
func (f *File) OpenedBefore(version ident.Pos) bool {
	opened, began := ident.Pos(f.opened.Load()), f.ReliesOn()
	return opened != 0 && opened < version || began != 0 && began < version
}
