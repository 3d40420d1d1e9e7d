package mount_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

var (
	rightsSeed    = flag.Uint64("rights-seed", 1, "of the changes in the race of rights and names")
	rightsChecks  = flag.Int64("rights-checks", 20000, "how many answers that race checks at least")
	rightsWalkers = flag.Int("rights-walkers", 48, "how many threads walk in it")
)

// racedUsers own the folders and walk through them. Root walks on a mount that squashes it.
var racedUsers = []int{1001, 1002, 0}

// racedState is what a folder has between two changes.
type racedState struct {
	mode           uint32
	owner, granted int  // the ACL names the second, unless that is zero
	flagged        bool // it has a file named flag
	inner          string
}

func (s *racedState) answerTo(user int, path string) error {
	switch isGranted := user != 0 && user == s.granted; {
	case user != s.owner && (isGranted && s.mode&0o010 == 0 || !isGranted && s.mode&0o001 == 0):
		return unix.EACCES
	case path == "flag" && s.flagged, path == s.inner+"/file":
		return nil
	}
	return unix.ENOENT
}

// changed makes one change to a folder.
func (s racedState) changed(dir string, random *rand.Rand) (*racedState, error) {
	switch user := racedUsers[random.IntN(2)]; random.IntN(6) {
	case 0, 1:
		s.mode = []uint32{0o700, 0o750, 0o755, 0o755}[random.IntN(4)]
		return &s, unix.Chmod(dir, s.mode)
	case 2:
		s.owner = user
		return &s, unix.Chown(dir, user, 2000)
	case 3:
		if s.granted != 0 { // The group has no member, so the mode that is left does not matter.
			s.granted = 0
			return &s, unix.Removexattr(dir, fsop.AccessACLName)
		}
		s.granted, s.mode = user, 0o750
		return &s, unix.Setxattr(dir, fsop.AccessACLName, aclFor(user), 0)
	case 4:
		if s.flagged = !s.flagged; s.flagged {
			return &s, unix.Mknod(dir+"/flag", unix.S_IFREG|0o644, 0)
		}
		return &s, unix.Unlink(dir + "/flag")
	}
	old := s.inner
	s.inner = map[string]string{"east": "west", "west": "east"}[old]
	return &s, unix.Rename(dir+"/"+old, dir+"/"+s.inner)
}

// rightsRace has one folder after another changed, with pauses in which the kernel comes to keep their names and attributes.
type rightsRace struct {
	t               *testing.T
	states          [16]atomic.Pointer[racedState] // nil during a change
	checks, changes atomic.Int64
	wrong           atomic.Pointer[string] // the first such answer
	stop            atomic.Bool
}

func (race *rightsRace) change(i int, mounts []*mounted) {
	random := rand.New(rand.NewPCG(*rightsSeed, uint64(i)))
	for !race.stop.Load() {
		time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
		next, err := race.states[i].Swap(nil).changed(fmt.Sprint(mounts[random.IntN(len(mounts))].dir, "/", i), random)
		if err != nil {
			race.t.Error(err)
			race.stop.Store(true)
		}
		race.states[i].Store(next)
		race.changes.Add(1)
	}
}

// walk takes over its thread. It goes by full paths, and from descriptors as from a working folder.
func (race *rightsRace) walk(number int, m *mounted, held []int, user int) {
	runtime.LockOSThread()
	err := errors.Join(unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19*(number/6%2)), unix.Setgroups(nil), unix.Setfsgid(user), unix.Setfsuid(user))
	if err != nil {
		race.t.Error(err)
	}
	for random := rand.New(rand.NewPCG(*rightsSeed, uint64(1000+number))); !race.stop.Load(); time.Sleep(time.Duration(random.IntN(8000)) * time.Microsecond) {
		i, name := random.IntN(len(held)), []string{"flag", "east/file", "west/file"}[random.IntN(3)]
		before, path := race.states[i].Load(), name
		if i%2 == 0 {
			path = fmt.Sprint(m.dir, "/", i, "/", name)
		}
		fd, err := unix.Openat(held[i], path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			_ = unix.Close(fd)
		}
		if before == nil || race.states[i].Load() != before {
			continue
		}
		if race.checks.Add(1); !errors.Is(err, before.answerTo(user, name)) {
			race.wrong.CompareAndSwap(nil, new(fmt.Sprintf("user %d got %v for %s in folder %d, which was %+v", user, err, path, i, *before)))
		}
	}
}

// raceRights returns the first wrong answer. It goes on until it has seen one, or has had enough.
func raceRights(t *testing.T, enough func(*rightsRace) bool, omitted ...*rule.Rule) (wrong string) {
	t.Parallel()
	own, start := withACLs(t, true)
	a, b := start(), start(omitted...)
	squashed := startMountWith(t, own, openTempDir(t), issueBy(t, own, squashing), omitted...)
	race, held := &rightsRace{t: t}, map[*mounted][]int{}
	for i := range race.states {
		f := folder{a, t, fmt.Sprint(a.dir, "/", i)}
		f.mkdirs("east")
		f.write("east/file", "")
		must(t, os.Chown(f.root, racedUsers[0], 2000))
		race.states[i].Store(&racedState{mode: 0o755, owner: racedUsers[0], inner: "east"})
		for _, m := range []*mounted{b, squashed} {
			held[m] = append(held[m], int(folder{m, t, m.dir}.open(fmt.Sprint(i), unix.O_PATH).Fd()))
		}
	}
	var jobs sync.WaitGroup
	for i := range race.states {
		jobs.Go(func() { race.change(i, []*mounted{a, a, b}) })
	}
	for number := range *rightsWalkers {
		m, user := squashed, racedUsers[number%3]
		if user != 0 && number%2 == 0 {
			m = b
		}
		jobs.Go(func() { race.walk(number, m, held[m], user) })
	}
	for race.wrong.Load() == nil && !race.stop.Load() && !enough(race) {
		time.Sleep(50 * time.Millisecond)
	}
	race.stop.Store(true)
	jobs.Wait()
	t.Logf("%d answers were checked beside %d changes", race.checks.Load(), race.changes.Load())
	if first := race.wrong.Load(); first != nil {
		return *first
	}
	return ""
}

func TestEachAnswerObeysTheLastChangeOfRightsAndNames(t *testing.T) {
	wrong := raceRights(t, func(race *rightsRace) bool { return race.checks.Load() >= *rightsChecks && race.changes.Load() >= 100 })
	wantEqual(t, "the first wrong answer", wrong, "")
}

// The rules that matter only at moments which a race seldom meets have tests that stage those.
func TestWithoutEachRuleAnAnswerIsWrongInTheRaceOfRights(t *testing.T) {
	needKeptNames(t)
	t.Parallel()
	for _, r := range []*rule.Rule{mount.RuleDropAttr, mount.RuleGate, mount.RuleEndLastingName} {
		t.Run(r.Name(), func(t *testing.T) { // A mount that follows a move drops the old name anyway.
			wrong := raceRights(t, func(race *rightsRace) bool { return race.changes.Load() >= 2000 }, r, mount.RuleFollow)
			wantEqual(t, "whether an answer is wrong", wrong != "", true)
		})
	}
}
