package mount_test

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/backing"
)

// shutStep returns what waits until the mount has come to the step, and what lets it go on. It lets an earlier comer go.
func (f folder) shutStep(step backing.Step) (await, open func()) {
	gate := mount.StepGate(f.dir, step)
	must(f.t, errors.Join(os.RemoveAll(gate+".reached"), os.WriteFile(gate, nil, 0o644)))
	open = func() { _ = os.Remove(gate) }
	f.t.Cleanup(open)
	return func() {
		eventually(f.t, "the mount is at the gate", func() bool { return unix.Access(gate+".reached", 0) == nil })
	}, open
}

// mapGrown returns a file of one page whose backing file is unbounded, and a private mapping that reads nothing ahead.
func (f folder) mapGrown() (*os.File, []byte) {
	file, err := os.CreateTemp(f.root, "")
	must(f.t, err)
	add(f.t, file, strings.Repeat("o", pageBytes))
	view, err := unix.Mmap(int(file.Fd()), 0, viewBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	must(f.t, errors.Join(err, unix.Madvise(view, unix.MADV_RANDOM)))
	f.t.Cleanup(func() { must(f.t, errors.Join(unix.Munmap(view), file.Close())) })
	return file, view
}

// The reply that lowers the size lands just after the raise. A growth's wait would prevent that too, but not for the keeper's raise.
func TestALateLookUpDoesNotUndoARaise(t *testing.T) {
	needBacking(t)
	_, b := twoMounts(t, mount.RuleNoGates, backing.RuleGrowthAwaitsCut)
	file, view := b.mapGrown()
	awaitLookUp, answer := b.shutStep(backing.Answering)
	wantEqual(t, "the byte past the end", peek(view, 9*pageBytes), busError)
	awaitLookUp()
	writeAt(t, file, 0, "o") // This voids that look-up, and leaves the growth no pages to drop.
	b.shutStep(backing.Answering)
	awaitLookUp()
	awaitRaise, finishRaise := b.shutStep(backing.Raised)
	written := make(chan error)
	go func() { written <- errorOf(file.WriteString("n")) }()
	awaitRaise()
	answer()
	time.Sleep(100 * time.Millisecond)
	finishRaise()
	must(t, <-written)
	wantEqual(t, "the new byte", peek(view, pageBytes), "n")
}

// changeBesideACut has a fault keep a page past the end locked, while another starts a cut. The file then grows, and its new page is
// changed privately. It returns what is left of that change.
func changeBesideACut(t *testing.T, b folder) string {
	file, view := b.mapGrown()
	awaitLookUp, answer := b.shutStep(backing.Answering)
	wantEqual(t, "the byte past the end", peek(view, 9*pageBytes), busError)
	awaitLookUp()
	writeAt(t, file, 0, "o") // Otherwise the growth would drop pages, and so wait for the locked one whatever the rule.
	b.shutStep(backing.Answering)
	awaitLookUp()
	awaitFill, fill := b.shutStep(backing.Reading)
	var fault sync.WaitGroup
	fault.Go(func() { peek(view, 20*pageBytes) })
	awaitFill()
	answer()
	time.Sleep(100 * time.Millisecond)
	fault.Go(func() { time.Sleep(500 * time.Millisecond); fill() })
	add(t, file, "n")
	poke(t, view, pageBytes, "p")
	fault.Wait()
	time.Sleep(100 * time.Millisecond)
	return peek(view, pageBytes)
}

func gatedMount(t *testing.T, omitted ...*rule.Rule) folder {
	needBacking(t)
	_, b := twoMounts(t, append(omitted, mount.RuleNoGates)...)
	return b
}

func TestAPrivateChangeToANewPageOutlastsACut(t *testing.T) {
	wantEqual(t, "the changed byte", changeBesideACut(t, gatedMount(t)), "p")
}

func TestACutUndoesAPrivateChangeIfGrowthDoesNotWait(t *testing.T) {
	b := gatedMount(t, backing.RuleGrowthAwaitsCut)
	eventually(t, "a change is undone", func() bool { return changeBesideACut(t, b) == "n" })
}
