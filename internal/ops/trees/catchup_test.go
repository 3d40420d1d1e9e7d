package trees_test

import (
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// cloneAround clones /shot to /copy, and runs a script once every folder is listed. The job is then waiting for the frames' flush.
func (s studio) cloneAround(script func()) {
	for _, name := range s.Names(simcluster.AllNodes) {
		s.SlowBucket(name, 2*time.Second)
	}
	cloned := make(chan error, 1)
	go func() { cloned <- s.job(root).Clone(s.ctx, "/shot", "/copy") }()
	time.Sleep(200 * time.Millisecond)
	script()
	s.must(<-cloned)
}

func TestACloneHasAFolderThatWasRepublishedByAnExchange(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.Mkdir("shot/tex", 0o755), s.tree.Mkdir("shot/next", 0o755))
		s.cloneAround(func() {
			exchange := fsop.Rename{Dir: s.ino("/shot"), Name: "next", NewDir: s.ino("/shot"), NewName: "tex", Exchange: true}
			s.must(s.tree.WriteFile("shot/next/wood", nil, 0o644), s.inner.Rename(s.ctx, root, exchange), s.tree.Remove("shot/next"))
		})
		s.wantTree("copy/tex", s.describe("shot/tex"))
	})
}

func TestACloneKeepsStrangersOutOfAFolderThatWasClosedMeanwhile(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.Mkdir("shot/bids", 0o755), s.tree.WriteFile("bid", nil, 0o644))
		s.cloneAround(func() { s.must(s.tree.Chmod("shot/bids", 0o700), s.tree.Rename("bid", "shot/bids/bid")) })
		if info, err := s.tree.Stat("copy/bids"); err != nil || info.Mode().Perm() != 0o700 {
			s.Errorf("the copy is %v: %v", info, err)
		}
	})
}

func TestACloneFollowsALongRotation(t *testing.T) {
	withShot(t, func(s studio) {
		const logs = 40
		name := func(i int) string { return fmt.Sprint("shot/logs/", i) }
		s.must(s.tree.Mkdir("shot/logs", 0o755))
		for i := range logs {
			s.must(s.tree.WriteFile(name(i), nil, 0o644))
		}
		s.cloneAround(func() {
			s.must(s.tree.WriteFile(name(-1), nil, 0o644))
			for i := logs; i >= 0; i-- {
				s.must(s.tree.Rename(name(i-1), name(i)))
			}
		})
		if entries, err := s.tree.ReadDir("copy/logs"); len(entries) != logs+1 {
			s.Errorf("the copy has %d logs: %v", len(entries), err)
		}
	})
}

func TestACloneHasNoTagOrTimeThatAFileGotAfterItLeft(t *testing.T) {
	withShot(t, func(s studio) {
		tag := func(path, value string) error {
			return s.inner.SetXattr(s.ctx, root, fsop.SetXattr{Ino: s.ino(path), Xattr: fsop.Xattr{Name: "user.status", Value: []byte(value)}})
		}
		changes := map[string]func(string) error{
			"tagged":   func(path string) error { return tag(path, "rejected") },
			"retagged": func(path string) error { return tag(path, "rejected") },
			"dated":    func(path string) error { return s.tree.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)) },
		}
		for name := range changes {
			s.must(s.tree.WriteFile("shot/"+name, nil, 0o644))
		}
		s.must(tag("shot/retagged", "good"))
		defer trees.BeforeCopying(func(listed string) {
			if name := path.Base(listed); changes[name] != nil {
				if err := errors.Join(s.tree.Rename("shot/"+name, name), changes[name](name)); err != nil {
					s.Error(err)
				}
			}
		})()
		s.must(s.job(root).Clone(s.ctx, "/shot", "/copy"))
		for name := range changes {
			if _, err := s.tree.Stat("copy/" + name); err == nil {
				s.Errorf("the clone has the file that was %s elsewhere", name)
			}
		}
	})
}
