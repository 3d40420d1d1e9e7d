package mount_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// endsSoon reports whether a call ends before finish is called. One that lacks a rule is expected to hang, and gets less time.
func endsSoon(t *testing.T, omitted []*rule.Rule, call, finish func() error) bool {
	result, patience := make(chan error, 1), time.Minute
	if slices.Contains(omitted, mount.RuleExpireAside) {
		patience = 2 * time.Second
	}
	go func() { result <- call() }()
	select {
	case err := <-result:
		must(t, err)
		wantError(t, finish(), unix.ENOENT)
		return true
	case <-time.After(patience):
		wantError(t, finish(), unix.ENOENT)
		must(t, <-result)
		return false
	}
}

// The slow look-up stands for one that waits for the bucket. It has a share of the folder's lock.
func TestASlowLookUpHoldsUpNoOtherPathOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleExpireAside, func(t *testing.T, omitted ...*rule.Rule) bool {
		a, b := keeping(t, omitted...)
		a.write("lib/texture", "")
		for i := range 10 {
			b.missUntilKept(fmt.Sprint("lib/", i))
		}
		finish := b.heldUp(mount.AtMiss, "slow", func() error { return b.walkTo("lib/slow") })
		a.write("lib/3", "")
		a.write("lib/other", "")
		return endsSoon(t, omitted, func() error {
			return errors.Join(b.walkTo("lib/texture"), b.walkTo("lib/other"), b.walkTo("lib/3"))
		}, finish)
	})
}

// The slow change has the whole lock, so only names that the kernel has can be used meanwhile.
func TestASlowChangeHoldsUpNoKnownPathOnlyByTheRule(t *testing.T) {
	byTheRule(t, mount.RuleExpireAside, func(t *testing.T, omitted ...*rule.Rule) bool {
		a, b := keeping(t, omitted...)
		a.write("lib/old", "")
		a.write("lib/texture", "")
		b.open("lib/texture", unix.O_PATH)
		b.missUntilKept("lib/plugin.so")
		finish := b.heldUp(mount.AtChange, "old", func() error { return unix.Unlink(b.path("lib/old")) })
		a.write("lib/plugin.so", "")
		found := make(chan error, 1)
		go func() { found <- b.walkTo("lib/plugin.so") }()
		defer func() { must(t, <-found) }()
		return endsSoon(t, omitted, func() error { return b.walkTo("lib/texture") }, func() error { return cmp.Or(finish(), error(unix.ENOENT)) })
	})
}

func TestAPlannedRestartDoesNotWaitForASlowLookUp(t *testing.T) {
	needKeptNames(t)
	a, b := withKeeper(t, mount.RuleNoGates)
	a.mkdirs("lib")
	b.missUntilKept("lib/plugin.so")
	finish := b.heldUp(mount.AtMiss, "slow", func() error { return b.walkTo("lib/slow") })
	wantEqual(t, "whether the restart ends", endsSoon(t, nil, func() error { b.restart(); return nil }, finish), true)
	a.write("lib/plugin.so", "")
	b.stat("lib/plugin.so")
}
