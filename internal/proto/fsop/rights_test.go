package fsop

import (
	"math/rand/v2"
	"testing"
)

func randomRights(random *rand.Rand) (a Attr) {
	a.UID, a.GID, a.Mode = 1+random.Uint32N(2), 1+random.Uint32N(3), random.Uint32N(0o1000)
	if random.IntN(2) == 0 {
		var entries []aclEntry
		for _, tag := range []uint16{aclOwner, aclUser, aclOwningGroup, aclGroup, aclGroup, aclMask, aclOthers} {
			entries = append(entries, aclEntry{tag, random.Uint32N(8), 1 + random.Uint32N(4)})
		}
		a.SetACL(aclOf(entries...))
	}
	return a
}

// gained tries every user with every set of groups.
func gained(a, other *Attr) (rights uint32) {
	for who := range uint32(5 << 4) {
		u := User{UID: 1 + who>>4, GID: 9}
		for group := range uint32(4) {
			if who>>group&1 != 0 {
				u.Groups = append(u.Groups, 1+group)
			}
		}
		for _, right := range []uint32{1, 2, 4} {
			if (u.UID == a.UID || u.May(a, right)) && u.UID != other.UID && !u.May(other, right) {
				rights |= right
			}
		}
	}
	return rights
}

func TestRightsAreComparedAndNarrowedForEveryUser(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		a, b := randomRights(random), randomRights(random)
		if got, want := a.GrantsBeyond(&b), gained(&a, &b); got != want {
			t.Fatalf("%+v grants %o beyond %+v, and not %o", a, want, b, got)
		}
		regrouped := a
		regrouped.NarrowGroup()
		if regrouped.GID = b.GID; gained(&regrouped, &a) != 0 {
			t.Fatalf("%+v grants more than %+v", regrouped, a)
		}
	}
}
