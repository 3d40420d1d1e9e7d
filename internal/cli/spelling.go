package cli

import (
	"path"
	"strconv"
	"strings"
)

// spelling writes the paths at and below a typed one as find(1) does, so that each means to the next program what the typed
// one meant. A path from the root would name this machine's own file where the typed one led into a mount.
type spelling struct{ typed, fromRoot string }

func newSpelling(typed, located string) spelling { return spelling{typed, path.Clean(located)} }

// of takes a clean path from the root. One that is not below the typed path stays as it is.
func (s spelling) of(fromRoot string) string {
	if fromRoot == s.fromRoot {
		return s.typed
	} else if rest, isBelow := strings.CutPrefix(fromRoot, strings.TrimSuffix(s.fromRoot, "/")+"/"); isBelow {
		return strings.TrimSuffix(s.typed, "/") + "/" + rest
	}
	return fromRoot
}

// asPath quotes a path if it needs escapes or begins with a quote, so no two look alike.
func asPath(path string) string {
	if asText(path) == path && !strings.HasPrefix(path, `"`) {
		return path
	}
	return strconv.QuoteToGraphic(path)
}
