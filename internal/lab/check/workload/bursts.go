package workload

import (
	"github.com/shoal-fs/shoal/internal/lab/check/history"
)

// longestBurst is the most changes that one file gets.
const longestBurst = 120

// writeBursts changes one new file after another with no pause, as a job writes its frame. Nobody else has such a file open at
// first, so a mount that saves on close answers those writes early. Other clients are asked to look just after some of them.
func (t *thread) writeBursts() {
	for {
		if _, carryOn := t.pause(8*t.run.o.Pace, nil); !carryOn {
			return
		}
		s := &subject{run: t.run, layout: pick(t, fileLayouts)}
		if s.renew(t) != nil {
			continue
		}
		o := s.objects[0]
		for left := 1 + t.random.IntN(longestBurst); left > 0 && t.ctx.Err() == nil; left-- {
			o.layout.change(t, o)
			switch t.random.IntN(24) {
			case 0:
				t.statByPath(o)
			case 1, 2:
				t.askToPeek(o)
			}
		}
		t.askToPeek(o)
		t.letGo()
		t.run.bursts.Store(o, nil)
	}
}

func (t *thread) askToPeek(o *object) {
	select {
	case t.run.peeks <- o:
	default:
	}
}

// peek looks at the files of bursts, or changes them. It keeps none open.
func (t *thread) peek() {
	for {
		select {
		case o := <-t.run.peeks:
			switch t.random.IntN(6) {
			case 0:
				o.layout.change(t, o)
			case 1:
				o.survey(t)
			default:
				t.statByPath(o)
			}
			t.letGo()
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *thread) statByPath(o *object) {
	file, _ := o.layout.(interface{ count(size int64) int })
	_, _ = t.do(o.Object, history.Request{Verb: history.Stat}, func() (history.Reply, error) { // recorded
		attr, err := t.fs.Stat(o.file())
		return history.Reply{Size: file.count(attr.Size), Perm: attr.Perm}, err
	})
}
