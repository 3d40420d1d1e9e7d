package history

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// step is an operation that runs alone, or with overlaps set, beside the one before it.
type step struct {
	Request
	reply    *Reply
	overlaps bool
}

func done(request Request) step { return step{Request: request, reply: &Reply{}} }
func lost(request Request) step { return step{Request: request} }

func got(request Request, reply Reply) step { return step{Request: request, reply: &reply} }

func read(contents ...ID) step {
	return got(Request{Verb: Read, Count: Cells}, Reply{Contents: contents})
}

func beside(s step) step {
	s.overlaps = true
	return s
}

func historyOf(kind Kind, steps []step) (h History) {
	for i, s := range steps {
		op := Op{Thread: i, Object: Object{kind, "x"}, Request: s.Request, Reply: s.reply, Called: int64(10 * i), Returned: int64(10*i + 5)}
		if s.overlaps {
			op.Called = h.Ops[i-1].Called
		}
		h.Ops = append(h.Ops, op)
	}
	return h
}

func TestDoctoredHistories(t *testing.T) {
	write := func(id ID) Request { return Request{Verb: Write, ID: id, Count: 2} }
	add := func(id ID) Request { return Request{Verb: Append, ID: id} }
	at := func(verb Verb, name Slot, id ID) Request { return Request{Verb: verb, Name: name, ID: id} }
	refused := func(request Request, errno syscall.Errno) step { return got(request, Reply{Errno: errno}) }
	list := func(dir Slot, names ...Slot) step { return got(at(List, dir, 0), Reply{Names: names}) }
	holds := func(name Slot, id ID) step { return got(at(Read, name, 0), Reply{Contents: []ID{id}}) }
	ino := func(name Slot, ino uint64) step { return got(at(Stat, name, 0), Reply{Ino: ino}) }
	move := Request{Verb: Rename, Name: "a/f0", To: "b/f0"}
	stat := Request{Verb: Stat}
	raised := func(to int) step { return got(Request{Verb: Raise}, Reply{Size: to}) }
	marked := func(verb Verb, id ID) step { return got(Request{Verb: verb}, Reply{Contents: []ID{id}}) }

	// Each history is legal if it ends in right, and not if it ends in wrong.
	for name, c := range map[string]struct {
		kind         Kind
		before       []step
		right, wrong step
	}{
		"stale read":        {File, []step{done(write(1)), done(write(2))}, read(2, 2), read(1, 1)},
		"torn write":        {File, []step{done(write(1)), done(write(2))}, beside(read(1, 1)), beside(read(2, 1))},
		"garbled cell":      {File, []step{done(write(1))}, read(1, 1), read(1, Garbled)},
		"late write":        {File, []step{done(write(1)), lost(write(2)), read(1, 1)}, read(2, 2), read(3, 3)},
		"undone write":      {File, []step{done(write(1)), lost(write(2)), read(2, 2)}, read(2, 2), read(1, 1)},
		"repeated write":    {File, []step{lost(write(1)), read(1, 1), done(write(2))}, read(2, 2), read(1, 1)},
		"truncated bytes":   {File, []step{done(write(1)), done(Request{Verb: Truncate, Count: 1}), done(Request{Verb: Truncate, Count: 2})}, read(1, Blank), read(1, 1)},
		"stale size":        {File, []step{done(write(1))}, got(stat, Reply{Size: 2, Perm: FirstPerm}), got(stat, Reply{Perm: FirstPerm})},
		"stale permissions": {File, []step{done(Request{Verb: Chmod, Perm: 0o600})}, got(stat, Reply{Perm: 0o600}), got(stat, Reply{Perm: FirstPerm})},

		"lost record":       {Log, []step{done(add(1)), done(add(2))}, read(1, 2), read(1)},
		"repeated record":   {Log, []step{lost(add(1)), done(add(2))}, read(2, 1), read(1, 2, 1)},
		"record never made": {Log, []step{lost(add(1)), done(add(2))}, read(2), read(Blank, 2)},
		"swapped records":   {Log, []step{done(add(1)), done(add(2))}, read(1, 2), read(2, 1)},
		"moved records":     {Log, []step{done(add(1)), beside(done(add(2))), read(2, 1)}, read(2, 1), read(1, 2)},
		"stale length":      {Log, []step{done(add(1))}, got(stat, Reply{Size: 1}), got(stat, Reply{})},

		"two exclusive creates": {Names, []step{done(at(Create, "a/f0", 1))}, beside(refused(at(Create, "a/f0", 2), syscall.EEXIST)), beside(done(at(Create, "a/f0", 2)))},
		"stale absence":         {Names, []step{done(at(Mkdir, "a/d0", 1))}, ino("a/d0", 7), refused(at(Stat, "a/d0", 0), syscall.ENOENT)},
		"changed inode":         {Names, []step{done(at(Create, "a/f0", 1)), ino("a/f0", 7), done(move)}, ino("b/f0", 7), ino("b/f0", 8)},
		"stale listing":         {Names, []step{done(at(Create, "a/f0", 1)), done(at(Remove, "a/f0", 0))}, list("a/f0"), list("a/f0", "a/f0")},
		"stale publication":     {Names, []step{done(at(Publish, "a/f0", 1)), done(at(Publish, "a/f0", 2))}, holds("a/f0", 2), holds("a/f0", 1)},
		"gap in a publication":  {Names, []step{done(at(Publish, "a/f0", 1)), done(at(Publish, "a/f0", 2))}, beside(holds("a/f0", 1)), beside(refused(at(Read, "a/f0", 0), syscall.ENOENT))},
		"in both directories":   {Names, []step{done(at(Create, "a/f0", 1)), lost(move), list("b/f0", "b/f0")}, list("a/f0"), list("a/f0", "a/f0")},
		"in neither directory":  {Names, []step{done(at(Create, "a/f0", 1)), lost(move), list("a/f0")}, list("b/f0", "b/f0"), list("b/f0")},
		"full directory gone":   {Names, []step{done(at(Mkdir, Nest, 1)), done(at(Create, Nested, 2))}, refused(at(Remove, Nest, 0), syscall.ENOTEMPTY), done(at(Remove, Nest, 0))},
		"file in no directory":  {Names, nil, refused(at(Create, Nested, 2), syscall.ENOENT), done(at(Create, Nested, 2))},
		"wrong link count":      {Names, []step{done(at(Link, "a/f0", 1)), done(move)}, got(at(Links, "", 1), Reply{Size: 1}), got(at(Links, "", 1), Reply{Size: 2})},

		"two holders of a lock": {Marks, []step{raised(1)}, beside(raised(2)), beside(raised(1))},
		"raise with no lock":    {Marks, []step{refused(Request{Verb: Raise}, syscall.EAGAIN)}, got(Request{Verb: Read}, Reply{}), got(Request{Verb: Read}, Reply{Size: 1})},
		"stale attribute":       {Marks, []step{done(at(SetXattr, "", 1)), done(at(SetXattr, "", 2))}, marked(GetXattr, 2), marked(GetXattr, 1)},
		"removed attribute":     {Marks, []step{done(at(SetXattr, "", 1)), done(at(RemoveXattr, "", 0))}, refused(at(GetXattr, "", 0), syscall.ENODATA), marked(GetXattr, 1)},
		"attribute made twice":  {Marks, []step{done(at(CreateXattr, "", 1))}, beside(refused(at(CreateXattr, "", 2), syscall.EEXIST)), beside(done(at(CreateXattr, "", 2)))},
		"stale target":          {Marks, []step{done(at(Symlink, "", 1)), done(at(Publish, "", 2))}, marked(Readlink, 2), marked(Readlink, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			if err := historyOf(c.kind, append(c.before, c.right)).Check().Err(); err != nil {
				t.Errorf("the legal history failed: %v", err)
			}
			if err := historyOf(c.kind, append(c.before, c.wrong)).Check().Err(); err == nil || !strings.Contains(err.Error(), "not linearizable") {
				t.Errorf("the doctored history gave %v", err)
			}
		})
	}
}

func TestAnUndecidedSearchIsNoPass(t *testing.T) {
	var steps []step
	for id := range ID(40) {
		steps = append(steps, lost(Request{Verb: Write, ID: id + 1, Count: 1}))
	}
	if err := historyOf(File, append(steps, read(99))).Check().Err(); err == nil || !strings.Contains(err.Error(), "gave up") {
		t.Errorf("the verdict is %v", err)
	}
}

func TestOnlyAnExcuseAllowsAStall(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		excuses []Span
		stall   time.Duration
	}{
		"none":             {nil, 30 * s},
		"another client's": {[]Span{{Client: "other", End: 99 * s}}, 30 * s},
		"earlier":          {[]Span{{End: 5 * s}}, 30 * s},
		"ending too soon":  {[]Span{{Start: 11 * s, End: 29 * s}}, 11 * s},
		"starting late":    {[]Span{{Start: 22 * s, End: 99 * s}}, 12 * s},
		"two":              {[]Span{{Start: 12 * s, End: 20 * s}, {Client: "c", Start: 23 * s, End: 36 * s}}, 4 * s},
	} {
		verdict := History{Ops: []Op{{Client: "c", Start: 10 * s, End: 40 * s}}, Excuses: c.excuses}.Check()
		if verdict.LongestStall != c.stall || (verdict.Err() != nil) != (c.stall > StallLimit) {
			t.Errorf("%s: a stall of %v, not %v, and the verdict %v", name, verdict.LongestStall, c.stall, verdict.Err())
		}
	}
}
