package route

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// sizedTable has nodes in three zones, of which the first are large and the rest have two processors.
func sizedTable(nodes, large int) *Table {
	c := testConfig(1, nodes)
	for i := range c.Nodes {
		if c.Nodes[i].Zone, c.Nodes[i].Processors = ident.Zone(fmt.Sprint("z", i%3)), 2; i < large {
			c.Nodes[i].Processors = 8
		}
	}
	return FromConfig(c)
}

func TestNoNodeCarriesMoreHeartbeatsThanItsProcessorsAllow(t *testing.T) {
	for _, test := range []struct{ nodes, large, crowd, mostContacts int }{
		{60, 6, 4056, 6}, {60, 0, 4056, 21}, {60, 3, 4056, 12}, {60, 0, 100, 9},
	} {
		table, random, carried := sizedTable(test.nodes, test.large), ident.SeededRandom(1), map[string]int{}
		for range test.crowd {
			ranked := table.contactsFor(ident.Mint[ident.Client](random), test.crowd)
			if carried[ranked[0]]++; len(ranked) != test.nodes || table.Nodes[table.ref(ranked[0])-1].Zone == table.Nodes[table.ref(ranked[1])-1].Zone {
				t.Fatalf("%+v: a client has %v", test, ranked)
			}
		}
		for _, node := range table.Nodes {
			if each := carried[node.Addr] / node.size(); each > clientsPerProcessor*5/4 {
				t.Errorf("%+v: each of the %d processors of %s carries %d clients", test, node.size(), node.Name, each)
			}
		}
		if len(carried) > test.mostContacts {
			t.Errorf("%+v: %d nodes send batches to all others", test, len(carried))
		}
	}
}

func TestAClientChoosesItsContactsAgainAsTheCrowdGrows(t *testing.T) {
	simulate(t, func(f *fixture) {
		var ranked atomic.Pointer[[]string]
		var choices atomic.Int32
		go f.FollowContacts(f.Context(), func(addrs []string) { ranked.Store(&addrs); choices.Add(1) })
		for _, crowd := range []int{10, 4000, 4100, 3900} {
			for _, node := range f.nodes {
				node.SetCrowd(crowd)
			}
			time.Sleep(2 * longestPoll)
		}
		if choices.Load() != 2 || !slices.Equal(*ranked.Load(), f.Contacts()) {
			f.Errorf("it chose %d times, and has %v in place of %v", choices.Load(), *ranked.Load(), f.Contacts())
		}
	})
}

func TestAClientInACrowdSeldomAsksForTheTableWhileItWaits(t *testing.T) {
	simulate(t, func(f *fixture) {
		const span = 20
		f.publish(testConfig(2, 60, atN1), f.nodes...)
		for _, node := range f.nodes {
			node.SetCrowd(4000)
		}
		time.Sleep(2 * longestPoll)
		ctx, cancel := context.WithTimeout(f.Context(), span*time.Second)
		defer cancel()
		before, tries := f.Net.Sent("c").Messages, 0
		_ = f.Do(ctx, 0, func(context.Context, string) error { tries++; return notOwner })
		if asked := f.Net.Sent("c").Messages - before; asked > 3*span || tries > 4*span {
			f.Errorf("in %d s it sent %d messages for tables, and made %d tries", span, asked, tries)
		}
	})
}
