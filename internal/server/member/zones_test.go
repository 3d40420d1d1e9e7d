package member_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

func rack(i int) ident.Zone { return ident.Zone(fmt.Sprint("rack", i%3)) }

// inOneRoom starts nodes that were all given the same zone, and so serve nothing.
func inOneRoom(t *testing.T, nodes int, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 12)
		for i := range nodes {
			r.check(r.launch(name(i), name(i), "room", volume(i)))
		}
		r.await(10*time.Second, func(s *admin.Status) bool {
			return !s.Serving && strings.Contains(s.Problems[0], "make three racks the zones")
		})
		test(r)
	})
}

func TestNodesOfOneZoneAreDealtToRacksAllAtOnce(t *testing.T) {
	for _, nodes := range []int{3, 6, 9} {
		inOneRoom(t, nodes, func(r *rig) {
			for i := range nodes {
				r.kill(name(i))
			}
			for i := range nodes {
				r.check(r.launch(name(i), name(i), rack(i), volume(i)))
				time.Sleep(3 * time.Second)
			}
			r.await(time.Minute, settled(nodes))
		})
	}
}

// Service begins with the second zone, so the later nodes have replicas by their turn, and must drain.
func TestNodesOfOneZoneAreDealtToRacksInTurn(t *testing.T) {
	inOneRoom(t, 3, func(r *rig) {
		for i := range 3 {
			if err := r.running[name(i)].Quit(r.Context()); i > 0 {
				r.check(err)
			}
			r.kill(name(i))
			r.check(r.launch(name(i), name(i), rack(i), volume(i)))
			r.await(time.Minute, func(s *admin.Status) bool { return s.Serving })
		}
		r.await(time.Minute, settled(3))
	})
}

func TestANodeThatWasLeftInTheOldZoneMakesNoFourth(t *testing.T) {
	inOneRoom(t, 4, func(r *rig) {
		for i := range 4 {
			r.kill(name(i))
		}
		for i := range 3 {
			r.check(r.launch(name(i), name(i), rack(i), volume(i)))
		}
		r.wantError(r.launch("x1", name(3), "room", volume(3)), "is none of them")
		r.wantError(r.launch("x2", name(3), "rakc0", volume(3)), "is none of them")
		r.check(r.launch(name(3), name(3), rack(3), volume(3)))
		r.await(time.Minute, settled(4))
	})
}

// A node that answers would get replicas, and its zone would then be one of the three.
func TestAPausedNodeThatWasLeftInTheOldZoneEnds(t *testing.T) {
	inOneRoom(t, 4, func(r *rig) {
		r.net.Pause(name(3))
		for i := range 3 {
			r.kill(name(i))
		}
		for i := range 3 {
			r.check(r.launch(name(i), name(i), rack(i), volume(i)))
		}
		r.await(time.Minute, func(s *admin.Status) bool { return settled(3)(s) && len(s.Nodes) == 3 })
		r.net.Resume(name(3))
		r.wantError(r.running[name(3)].Outcome(), "is none of them")
	})
}

func TestWithoutItsRuleAReplicaMovesToTheZoneOfAnother(t *testing.T) {
	simulate(t, 3, 12, func(r *rig) {
		c := r.since(time.Time{})
		join := planner.Join{Name: "n1", Zone: "a", Addr: "n1:1", Volume: volume(1), Boot: 1, CacheID: 1, Seen: c[len(c)-1].Epoch, Knows: c[len(c)-1].Level}
		r.wantError(join.Check(c[len(c)-1].Config), "holds replicas for zone b")
		defer planner.RuleReplicasKeepTheirZone.Omit()()
		r.check(join.Check(c[len(c)-1].Config))
	})
}
