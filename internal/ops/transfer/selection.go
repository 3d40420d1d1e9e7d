package transfer

import (
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// Selection has the listed paths that start at one name. The nil Selection has everything.
type Selection struct {
	// whole is set if the name itself is listed, or one above it. asFolder is set if that was with a final slash.
	whole, asFolder bool
	below           map[string]*Selection
}

// Select returns the Selection of some paths, and of all below them. Each starts at a top, or is absolute and lies below that.
func Select(top string, paths []string) (*Selection, error) {
	selected := new(Selection)
	for _, given := range paths {
		inside := path.Clean(given)
		if path.IsAbs(given) {
			inside, _ = filepath.Rel(top, given) // It is empty if there is none.
		}
		if !filepath.IsLocal(inside) || slices.Contains(strings.Split(given, "/"), "..") {
			return nil, fmt.Errorf("the listed path %q is not below %q: give each from there, or in full, without \"..\"", given, top)
		}
		if last := selected.add(inside); strings.HasSuffix(given, "/") || strings.HasSuffix(given, "/.") {
			last.asFolder = true
		}
	}
	return selected, nil
}

// add takes a clean path, and returns the Selection at its end.
func (s *Selection) add(inside string) *Selection {
	for name := range strings.SplitSeq(inside, "/") {
		if name == "." {
			continue
		}
		if s.below == nil {
			s.below = map[string]*Selection{}
		}
		if s.below[name] == nil {
			s.below[name] = new(Selection)
		}
		s = s.below[name]
	}
	s.whole = true
	return s
}

func (s *Selection) isWhole() bool { return s == nil || s.whole }

// reaches reports whether a name is selected, or anything below it.
func (s *Selection) reaches(name string) bool { return s.isWhole() || s.below[name] != nil }

// at returns the Selection that starts at a name.
func (s *Selection) at(name string) *Selection {
	switch {
	case s != nil && s.below[name] != nil:
		next := *s.below[name]
		next.whole = next.whole || s.whole
		return &next
	case s.isWhole():
		return nil
	}
	return new(Selection)
}

// of returns the Selection that starts at a node of either tree.
func (s *Selection) of(n *node) *Selection {
	if s == nil || n.parent == nil {
		return s
	}
	return s.of(n.parent).at(n.name)
}

// names returns, in order, those with which the listed paths go on.
func (s *Selection) names() []string {
	if s == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(s.below))
}

// ends returns the listed paths from a node on, apart from any that lie above another.
func (s *Selection) ends(n *node) (ends []*node) {
	for _, name := range s.names() {
		ends = append(ends, s.below[name].ends(&node{parent: n, name: name})...)
	}
	if ends == nil {
		return []*node{n}
	}
	return ends
}
