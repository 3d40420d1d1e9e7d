package transfer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

var errOtherSpelling = errors.New("its name is taken in the target, by another program or by another spelling on a drive that ignores case: " +
	"rename one of the two, or add --delete if the source no longer has the other")

// looseName is the same for two names that a person, or some file system, may take for one.
func looseName(name string) string {
	name = strings.TrimFunc(name, func(r rune) bool {
		return unicode.IsSpace(r) || unicode.In(r, unicode.Cf, unicode.Cc, unicode.Quotation_Mark)
	})
	return cases.Fold().String(norm.NFKD.String(strings.TrimRight(name, ".")))
}

// sought is a name that is looked up, with the answer.
type sought struct {
	name  string
	found *node
	err   error
}

// lookUp finds names in a folder byte for byte, also where the file system ignores case or the form of accents.
func lookUp(ctx context.Context, tree side, dir *node, names []string) []*sought {
	all := make([]*sought, len(names))
	for i, name := range names {
		all[i] = &sought{name: name}
	}
	together(all, func(s *sought) { s.found, s.err = tree.lookup(ctx, dir, s.name) })
	var hits []string
	for _, s := range all {
		if s.found != nil {
			hits = append(hits, s.name)
		}
	}
	if !mayBeFolded(ctx, tree, dir, hits...) {
		return all
	}
	entries, err := tree.list(ctx, new(*dir))
	if errors.Is(err, syscall.EACCES) { // The user may only pass through, so the lookup is all that can be known.
		return all
	}
	spelt := make(map[string]bool, len(entries))
	for _, n := range entries {
		spelt[n.name] = true
	}
	for _, s := range all {
		if s.found != nil && !spelt[s.name] {
			s.found, s.err = nil, err
		}
	}
	return all
}

// checkSpelling takes an entry whose name has appeared in the target, and fails unless another share can have made that.
func (j *Job) checkSpelling(ctx context.Context, e *entry) error {
	f := e.folder
	if j.Shares <= 1 && j.target.mayFoldNames() {
		return errOtherSpelling
	} else if _, known := f.spelt.Load(e.name); known || !mayBeFolded(ctx, j.target, f.to, e.name) {
		return nil
	}
	entries, err := j.target.list(ctx, new(*f.to))
	if err != nil {
		return fmt.Errorf("the folder of its copy cannot be listed: %w", err)
	}
	for _, n := range entries {
		f.spelt.Store(n.name, nil)
	}
	if _, known := f.spelt.Load(e.name); !known {
		return errOtherSpelling
	}
	return nil
}

// mayBeFolded takes names that lookups have found, and spares most folders a listing. It tries one in another case.
func mayBeFolded(ctx context.Context, tree side, dir *node, names ...string) bool {
	if !tree.mayFoldNames() {
		return false
	}
	probe := ""
	for _, name := range names {
		if strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
			return true
		}
		for _, other := range []string{strings.ToLower(name), strings.ToUpper(name)} {
			if other != name {
				probe = other
			}
		}
	}
	if probe == "" {
		return false
	}
	found, err := tree.lookup(ctx, dir, probe)
	return found != nil || err != nil
}
