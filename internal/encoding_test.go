package internal_test

import (
	"os"
	"strings"
	"testing"
)

// A struct is encoded as an array only because a //msgp:vartuple comment names it. If the struct is renamed and the
// comment is not, everything still compiles, but the stored format and the protocol change.
func TestNoStructIsEncodedByTheNamesOfItsFields(t *testing.T) {
	const withoutFields = "internal/base/wire/empty_gen.go"
	var byName []string
	for name, source := range filesEndingIn(t, os.DirFS(".."), "_gen.go") {
		if strings.Contains(source, "msgp.ReadMapKey") {
			byName = append(byName, name)
		}
	}
	if len(byName) != 1 || byName[0] != withoutFields {
		t.Errorf("%q encode by name, and only %s should: name each struct in a //msgp:vartuple comment", byName, withoutFields)
	}
}
