package transfer

import (
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// Selection has some names of a folder, each with a Selection of what is below it. The nil Selection has everything.
type Selection map[string]Selection

// Select returns the Selection of some paths, and of all below them. Each starts at a top, or is absolute and lies below that.
func Select(top string, paths []string) (Selection, error) {
	selected := Selection{}
	for _, given := range paths {
		inside := path.Clean(given)
		if path.IsAbs(given) {
			inside, _ = filepath.Rel(top, given) // It is empty if there is none.
		}
		if !filepath.IsLocal(inside) || slices.Contains(strings.Split(given, "/"), "..") {
			return nil, fmt.Errorf("the listed path %q is not below %q: give each from there, or in full, without \"..\"", given, top)
		}
		selected = selected.with(inside)
	}
	return selected, nil
}

// with adds a clean path.
func (s Selection) with(inside string) Selection {
	if s == nil || inside == "" || inside == "." {
		return nil
	}
	name, rest, _ := strings.Cut(inside, "/")
	below, known := s[name]
	if !known {
		below = Selection{}
	}
	s[name] = below.with(rest)
	return s
}

// paths counts those that were selected, apart from any that lie below another.
func (s Selection) paths() (count int64) {
	for _, below := range s {
		count += below.paths()
	}
	return max(count, 1)
}
