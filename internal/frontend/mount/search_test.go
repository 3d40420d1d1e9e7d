package mount_test

import (
	"fmt"
	"testing"
)

func TestANewNameShowsAtOnceOnAQuietSearchPath(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("lib")
	coolDown()
	for i := range 50 {
		b.wantAbsent(fmt.Sprint("lib/module", i))
	}
	a.write("lib/module49", "theirs")
	b.wantContent("lib/module49", "theirs")
	b.write("lib/module48", "ours")
	a.wantContent("lib/module48", "ours")
}
