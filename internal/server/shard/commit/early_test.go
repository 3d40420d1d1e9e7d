package commit_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

func TestAChangeIsEarlyOverAnUnseenRecordOnlyIfThatHidesNothing(t *testing.T) {
	for name, test := range map[string]struct{ changeBeneath, outdates, early bool }{
		"a close":                      {early: true},
		"a close over a hidden change": {changeBeneath: true},
		"a close that outdates a key":  {outdates: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1)
			var file ident.Ino
			r.must(r.Update(r.ctx, func(t *namespace.Txn) error {
				c := creation("file")
				c.Create.WillClose = true
				attr, err := r.change(t, c)
				file = attr.Ino
				return err
			}))
			r.log.automatic.Store(false)
			var outcomes []<-chan error
			stage := func(p *commit.Proposal) {
				before := r.log.Last()
				outcomes = append(outcomes, r.begin(p))
				if synctest.Wait(); r.log.Last() != before+1 {
					t.Fatalf("%s: a proposal has logged nothing", name)
				}
			}
			if test.changeBeneath {
				stage(&commit.Proposal{Build: r.increment(file)})
			}
			stage(&commit.Proposal{Answer: r.MarkUnseen, Build: func(t *namespace.Txn) error {
				if test.outdates {
					return r.increment(file)(t)
				}
				return t.MarkShort(1, fsop.FileVersions{{Ino: file}})
			}})
			var early bool
			stage(&commit.Proposal{Build: r.increment(file), Answer: func(record *commit.Record, _ *namespace.Txn) { early = r.MarkEarly(record) }})
			if early != test.early {
				t.Errorf("over %s, a change is early: %v", name, early)
			}
			r.log.commit(r.log.Last())
			for _, outcome := range outcomes {
				r.must(<-outcome)
			}
		})
	}
}

func TestALateRecordKeepsOnlyThoseThatOverlapItFromBeingEarly(t *testing.T) {
	for _, resizes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1)
			var file ident.Ino
			r.must(r.Update(r.ctx, func(t *namespace.Txn) error {
				attr, err := r.change(t, creation("file"))
				file = attr.Ino
				return err
			}))
			r.log.automatic.Store(false)
			var early []bool
			mark := func(record *commit.Record, _ *namespace.Txn) {
				if resizes {
					record.Announces.Ino = file
				}
				early = append(early, r.MarkEarly(record))
			}
			stage := func(answer func(*commit.Record, *namespace.Txn)) <-chan error {
				defer synctest.Wait()
				return r.begin(&commit.Proposal{Build: r.increment(file), Answer: answer})
			}
			first, second := stage(nil), stage(mark)
			r.log.commit(r.log.Last() - 1)
			r.must(<-first)
			third := stage(mark)
			if early[0] || early[1] == resizes {
				t.Errorf("with a size to announce: %v, the record over a late one, and the next, are early: %v", resizes, early)
			}
			r.log.commit(r.log.Last())
			r.must(errors.Join(<-second, <-third))
		})
	}
}
