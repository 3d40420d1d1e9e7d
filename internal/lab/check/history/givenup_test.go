package history

import "testing"

func TestAChangeThatWasGivenUpHappensBeforeItReturnsOrNever(t *testing.T) {
	for _, c := range []struct {
		first, second step
		legal         bool
	}{{read(1), read(1), true}, {read(), read(), true}, {read(), read(1), false}, {read(1), read(), false}} {
		for kind, verb := range map[Kind]Verb{File: Write, Log: Append} {
			h := historyOf(kind, []step{lost(Request{Verb: verb, ID: 1, Count: 1}), c.first, c.second})
			h.Ops[0].GivenUp = true
			if err := h.Check().Err(); (err == nil) != c.legal {
				t.Errorf("reads of %v and %v after a %s gave %v", c.first.reply.Contents, c.second.reply.Contents, verb, err)
			}
		}
	}
}
