package mount_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// lateBy has b make a change, and returns once a shows it. The reply is then still to reach b's kernel.
func lateBy(change func() error, shows func() bool) <-chan error {
	changed := make(chan error, 1)
	go func() { changed <- change() }()
	for !shows() && len(changed) == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond) // for b to make its reply
	return changed
}

// appendWhileWatched has a append to "log", and calls seen as soon as a mapping shows that.
func appendWhileWatched(a folder, view []byte, seen func()) {
	log, appended := a.open("log", os.O_WRONLY|os.O_APPEND), make(chan error, 1)
	go func() { _, err := log.WriteString("new"); appended <- err }()
	for len(appended) == 0 && peek(view, 3) != "n" {
		time.Sleep(time.Millisecond)
	}
	seen()
	must(a.t, <-appended)
}

func TestALateReplyToALinkClearsNoAppend(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSizes)
	a.write("log", "old")
	_, view := b.mapFile("log", os.O_RDONLY, 4096)
	linked := lateBy(func() error { return os.Link(b.path("log"), b.path("backup")) }, func() bool { return a.stat("log").Nlink == 2 })
	appendWhileWatched(a, view, func() {})
	must(t, <-linked)
	wantEqual(t, "the appended byte after the link", peek(view, 3), "n")
}

// Another mount gives a file that is mapped here the name that is being created.
func TestALateReplyToACreateClearsNoAppend(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSizes, mount.RulePromptRequests)
	a.write("log", "old")
	_, view := b.mapFile("log", os.O_RDONLY, 4096)
	created := lateBy(func() error { return b.create("link", 0) }, func() bool { return true })
	must(t, os.Link(a.path("log"), a.path("link")))
	time.Sleep(100 * time.Millisecond) // for b to make its reply
	appendWhileWatched(a, view, func() {})
	must(t, <-created)
	wantEqual(t, "the appended byte after the create", peek(view, 3), "n")
}

func TestALateReplyToAChmodDiscardsNoStore(t *testing.T) {
	needStores(t)
	wantStoreAfterLateChmod(twoMounts(t, mount.RulePromptSizes))
}

// Jobs write through a bind mount, and the mount's own folder has been made read-only.
func TestALateReplyDiscardsNoStoreBehindAReadOnlyFolder(t *testing.T) {
	needStores(t)
	needRoot(t)
	a, b := twoMounts(t, mount.RulePromptSizes)
	bound, err := os.MkdirTemp(scratch, "bound-")
	must(t, errors.Join(err, unix.Mount(b.root, bound, "", unix.MS_BIND, "")))
	t.Cleanup(func() { must(t, unix.Unmount(bound, unix.MNT_DETACH)) })
	must(t, unix.Mount("", b.dir, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	b.root = bound
	wantStoreAfterLateChmod(a, b)
}

// A user's mount cannot make another mount of itself, and so cannot take the inode's lock.
func TestALateReplyDiscardsNoStoreOnADetachedMountWithoutRoot(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptSizes, fusedev.RuleMountAgain)
	wantStoreAfterLateChmod(a, b.detach())
}

func TestAReplyThatIsSecondsLateDiscardsNoStore(t *testing.T) {
	needStores(t)
	wantStoreAfterLateChmod(twoMounts(t, mount.RulePromptSizes, mount.RulePromptEnough))
}

// The mount can see neither the caller, nor whether the inode's lock has passed to a write that waits for the page.
func TestAnUnseenReplyThatIsSecondsLateLosesNoStoreSilently(t *testing.T) {
	needStores(t)
	t.Parallel()
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RulePromptSizes, mount.RulePromptEnough))
	wantStoreKeptOrReported(a, b, "old", 3, func(file *os.File) error { return file.Chmod(0o600) })
}

func TestALateReplyToATruncationLosesNoStoreSilently(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptSizes, mount.RulePromptEnough)
	for _, size := range []int64{pageBytes, 3} { // The kernel then discards the store's page, or clears a part of it.
		wantStoreKeptOrReported(a, b, strings.Repeat("o", 2*pageBytes), size, func(file *os.File) error { return file.Truncate(size) })
	}
}

// wantStoreKeptOrReported stores into what a has appended, while the reply to a change of b's, which leaves some size, is on its way.
func wantStoreKeptOrReported(a, b folder, old string, size int64, change func(*os.File) error) {
	t, name := a.t, fmt.Sprint(size)
	a.write(name, "")
	defer withoutForks(t)()
	file, view := b.mapFile(name, os.O_RDWR, 2*pageBytes)
	writeAt(t, file, 0, old)
	log, before, appended := a.open(name, os.O_WRONLY|os.O_APPEND), a.stat(name).Ctim, make(chan error, 1)
	changed := lateBy(func() error { return change(file) }, func() bool { return a.stat(name).Ctim != before })
	go func() { appended <- errorOf(log.WriteString("new")) }()
	eventually(t, "the append shows", func() bool { return a.stat(name).Size > size })
	refusal := copyMemory(view[size+1:size+2], []byte("E"))
	must(t, errors.Join(<-changed, <-appended))
	if refusal == nil && file.Sync() == nil {
		wantEqual(t, "what follows the old end", string(a.content(name)[size:]), "nEw")
	}
	wantEqual(t, "whether the other bytes are whole", strings.EqualFold(string(a.content(name)), old[:size]+"new"), true)
}

func wantStoreAfterLateChmod(a, b folder) {
	t := a.t
	a.write("log", "old")
	withoutForks(t)
	file, view := b.mapFile("log", os.O_RDWR, 4096)
	changed := lateBy(func() error { return file.Chmod(0o600) }, func() bool { return a.stat("log").Mode&0o777 == 0o600 })
	appendWhileWatched(a, view, func() { poke(t, view, 4, "E") })
	must(t, <-changed)
	must(t, file.Sync())
	a.wantContent("log", "oldnEw")
}

// The kernel clears what a page has past its size whenever it writes that back. Here the page is filled while the size stands still.
func TestAWriteBackBesideALateChmodClearsNoAppend(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptSizes)
	withoutForks(t)
	for _, added := range []string{"new", strings.Repeat("n", 200_000)} { // after which the fill is short, or is not
		a.write("log", "old")
		file, view := b.mapFile("log", os.O_RDWR, 5)
		mode := a.stat("log").Mode&0o777 ^ 0o040
		changed := lateBy(func() error { return file.Chmod(os.FileMode(mode)) }, func() bool { return a.stat("log").Mode&0o777 == mode })
		log, appended := a.open("log", os.O_WRONLY|os.O_APPEND), make(chan error, 1)
		go func() { _, err := log.WriteString(added); appended <- err }()
		eventually(t, "the append shows", func() bool { return a.stat("log").Size > 3 })
		poke(t, view, 0, "O")
		poke(t, view, 4, "E")
		must(t, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
		must(t, errors.Join(<-changed, <-appended))
		poke(t, view, 1, "L")
		must(t, file.Sync())
		a.wantContent("log", "OLdnE"+added[2:])
		must(t, os.Remove(a.path("log")))
	}
}

// The reply is the first news of another mount's append.
func TestTheFirstStoreBesideALateChmodClearsNoAppend(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptHearing, mount.RulePromptReplies)
	a.write("log", "old")
	file, view := b.mapFile("log", os.O_RDWR, 3)
	written := writeUnheard(a, "log", 3)
	changed := lateBy(func() error { return file.Chmod(0o600) }, func() bool { return true })
	poke(t, view, 0, "O")
	must(t, errors.Join(<-changed, <-written, file.Sync()))
	a.wantContent("log", "Oldn")
}

func TestTheFirstStoreBesideALateWriteClearsNoneOfIt(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptReplies)
	a.write("log", "old")
	file, view := b.mapFile("log", os.O_RDWR, 3)
	written := lateBy(func() error { _, err := file.WriteAt([]byte("new"), 3); return err }, func() bool { return a.stat("log").Size > 3 })
	poke(t, view, 0, "O")
	must(t, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
	poke(t, view, 1, "L")
	must(t, errors.Join(<-written, file.Sync()))
	a.wantContent("log", "OLdnew")
}

func TestAMappingReachesWhatStatShowsBesideALateChmod(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSizes)
	const far = 5000
	a.write("log", "old")
	file, view := b.mapFile("log", os.O_RDONLY, far+1)
	changed := lateBy(func() error { return file.Chmod(0o600) }, func() bool { return a.stat("log").Mode&0o777 == 0o600 })
	log, written := a.open("log", os.O_WRONLY), make(chan error, 1)
	go func() { _, err := log.WriteAt([]byte("n"), far); written <- err }()
	eventually(t, "stat shows the write", func() bool { return b.stat("log").Size > far })
	wantEqual(t, "the last byte", peek(view, far), "n")
	must(t, errors.Join(<-changed, <-written))
}

func TestALateReplyToAPunchClearsNoLaterWrite(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptSizes)
	a.write("file", strings.Repeat("o", 1000))
	_, view := b.mapFile("file", os.O_RDONLY, 1000)
	here, there := a.open("file", os.O_RDWR), int(b.open("file", os.O_WRONLY).Fd())
	punched := lateBy(func() error {
		return unix.Fallocate(there, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 100, 100)
	},
		func() bool { return readAt(t, here, 100, 1) != "o" })
	writeAt(t, here, 150, "n")
	wantEqual(t, "the written byte", peek(view, 150), "n")
	must(t, <-punched)
	wantEqual(t, "the written byte after the punch", peek(view, 150), "n")
}

// overwritePunch punches the second and third bytes through a file of another mount, and has a write "n" to the second.
func overwritePunch(a folder, name string, there *os.File) <-chan error {
	here, before := a.open(name, os.O_WRONLY), a.stat(name).Mtim
	punched := lateBy(func() error {
		return unix.Fallocate(int(there.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 1, 2)
	}, func() bool { return a.stat(name).Mtim != before })
	writeAt(a.t, here, 1, "n")
	return punched
}

// The punch waits for the fault's page, and the write for the punch. Only in a starved round does the punch give way.
func TestAFaultGoesOnUnderAPunchsRecalledLease(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptSizes, mount.RulePromptLeases)
	round := 0
	eventually(t, "a fault comes between a punch and a write", func() bool {
		round++
		name, seen := fmt.Sprint(round), make(chan string, 1)
		a.write(name, "oooo")
		file, view := b.mapFile(name, os.O_RDWR, 4)
		go func() { seen <- peek(view, 1) }()
		time.Sleep(100 * time.Millisecond) // for its fill to begin
		began := time.Now()
		must(t, <-overwritePunch(a, name, file))
		return <-seen == "\x00" && time.Since(began) < clock.LeaseTerm
	})
}

// The reply is so late that the punch gives its lease up. The fault may then be refused.
func TestAPunchThatHasGivenWayClearsNoLaterWrite(t *testing.T) {
	needStores(t)
	a, b := twoMounts(t, mount.RulePromptSizes, mount.RulePromptEnough, mount.RulePromptReplies)
	a.write("file", "oooo")
	withoutForks(t)
	file, view := b.mapFile("file", os.O_RDWR, 4)
	punched := overwritePunch(a, "file", file)
	if seen := peek(view, 1); seen != busError {
		wantEqual(t, "the written byte", seen, "n")
	}
	must(t, <-punched)
	poke(t, view, 3, "S")
	must(t, file.Sync())
	a.wantContent("file", "on\x00S")
}

// While it changes a size, Linux 7.3 puts the one that it has into stat, whatever the mount answers.
func TestStatBesideItsOwnMountsResizeIsNeverStale(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptResizes)
	resizes := map[string]func(name string, size int64) error{
		"truncate":  func(name string, size int64) error { return os.Truncate(b.path(name), size) },
		"ftruncate": func(name string, size int64) error { return b.open(name, os.O_WRONLY).Truncate(size) },
		"fallocate": func(name string, size int64) error {
			return unix.Fallocate(int(b.open(name, os.O_WRONLY).Fd()), 0, 0, size)
		},
	}
	for name, resize := range resizes {
		for _, size := range []int64{7, 1} {
			if name == "fallocate" && size == 1 {
				continue
			}
			a.write(name, "old")
			b.stat(name)
			resized := lateBy(func() error { return resize(name, size) }, func() bool { return a.stat(name).Size == size })
			if got := b.stat(name).Size; got != size {
				t.Errorf("after another mount has seen %s to %d, the size is %d", name, size, got)
			}
			must(t, <-resized)
		}
	}

	a.write("overtaken", "old")
	resized := lateBy(func() error { return resizes["truncate"]("overtaken", 1) }, func() bool { return a.stat("overtaken").Size == 1 })
	must(t, os.Truncate(a.path("overtaken"), 7))
	wantEqual(t, "the size after another mount has overtaken the reply", b.stat("overtaken").Size, 7)
	must(t, <-resized)

	// Here the change is another mount's, and the truncation has yet to be made.
	for _, size := range []int64{7, 1} {
		a.write("closed", "old")
		b.stat("closed")
		resized := lateBy(func() error { return resizes["truncate"]("closed", 5) }, func() bool { return true })
		must(t, os.Truncate(a.path("closed"), size))
		if got := b.stat("closed").Size; got != size && got != 5 {
			t.Errorf("after another mount's truncation to %d, the size is %d", size, got)
		}
		must(t, <-resized)
	}
}

// The kernel keeps a size of 9 through a truncation, which is less than one stat has found and more than the next.
func TestAStatThatIsOvertakenShowsNoEarlierSize(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptResizes)
	a.write("file", "123456789")
	b.stat("file")
	resized := lateBy(func() error { return os.Truncate(b.path("file"), 20) }, func() bool { return true })
	must(t, os.Truncate(a.path("file"), mount.LateSize))
	var late unix.Stat_t
	looked := make(chan error, 1)
	go func() { looked <- unix.Stat(b.path("file"), &late) }()
	time.Sleep(40 * time.Millisecond)
	must(t, os.Truncate(a.path("file"), 7))
	b.stat("file")
	must(t, errors.Join(<-looked, <-resized))
	wantEqual(t, "whether stat gave the first size", late.Size == 9, false)
}

// writeUnheard returns once a's write shows there. The result comes when the other mount, which has the file open, has heard of its size.
func writeUnheard(a folder, name string, offset int64) <-chan error {
	file, written := a.open(name, os.O_WRONLY), make(chan error, 1)
	writeAt(a.t, file, 0, "o") // after which that has a lease on the size alone
	go func() { _, err := file.WriteAt([]byte("n"), offset); written <- err }()
	eventually(a.t, "the write shows", func() bool { return a.stat(name).Size > offset })
	return written
}

func TestAMappingReachesWhatAReadHasFound(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptHearing)
	const far = 5000
	a.write("log", "o")
	file, view := b.mapFile("log", os.O_RDONLY, far+1)
	written := writeUnheard(a, "log", far)
	wantEqual(t, "the byte that is read", readAt(t, file, far, 1), "n")
	wantEqual(t, "the byte that is mapped", peek(view, far), "n")
	must(t, <-written)
}

func TestAnUnseenTruncationFollowsAWriteThatHasShown(t *testing.T) {
	t.Parallel()
	a, b := inNewFolder(t, startMount(t), startBoxed(t, mount.RulePromptHearing))
	a.write("spool", "o")
	file := b.open("spool", os.O_WRONLY)
	written := writeUnheard(a, "spool", 1)
	must(t, errors.Join(file.Truncate(1), <-written))
	a.wantContent("spool", "o")
}

// Many jobs append to the log, and another mount keeps emptying it. No call may fail, or take over 10 s.
func TestAppendsGoOnWhileTheirLogIsSentAndEmptied(t *testing.T) {
	devtest.Costly(t)
	sendBesideTruncations(twoMounts(t))
}

func TestUnseenAppendsGoOnWhileTheirLogIsSentAndEmptied(t *testing.T) {
	knownbug.OnRequest(t, "X61")
	sendBesideTruncations(inNewFolder(t, startBoxed(t), startMount(t)))
}

func sendBesideTruncations(a, b folder) {
	t := a.t
	a.write("log", "")
	var jobs errgroup.Group
	end := time.Now().Add(25 * time.Second)
	repeat := func(file *os.File, pause time.Duration, call func(*os.File) error) {
		jobs.Go(func() (err error) {
			for began := time.Now(); err == nil && began.Before(end); began = time.Now() {
				if err = call(file); time.Since(began) > 10*time.Second {
					return fmt.Errorf("a call took %v", time.Since(began))
				}
				time.Sleep(pause)
			}
			return err
		})
	}
	for _, f := range append(slices.Repeat([]folder{a}, 64), b, b) {
		repeat(f.open("log", os.O_WRONLY|os.O_APPEND), time.Millisecond, func(log *os.File) error { _, err := log.Write(make([]byte, 50)); return err })
	}
	repeat(b.open("log", os.O_WRONLY), 10*time.Millisecond, func(log *os.File) error { return log.Truncate(0) })
	repeat(a.open("log", os.O_RDONLY), time.Millisecond, func(log *os.File) error { _, err := sent(log); return err })
	must(t, jobs.Wait())
}
