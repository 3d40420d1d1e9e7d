package transfer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
)

// This file keeps the fourth rule for lists: a listed path that the job does not copy or delete is named.

var errNotInSource = errors.New("it is listed, but the source lacks it: --delete would remove its copy")

// checkLeadsOn takes an entry that is no folder in the source, and fails the listed paths that take a link for one.
// It reports whether there were none.
func (j *Job) checkLeadsOn(ctx context.Context, e *entry) bool {
	only := e.only()
	if only == nil || e.from.Type() != syscall.S_IFLNK || len(only.below) == 0 && !only.asFolder {
		return true
	}
	for _, end := range only.ends(e.from) {
		j.fail(ctx, end, fmt.Errorf("it is listed, but %q is a symbolic link to %q: list the path that it leads to", e.from.path(), e.from.Target))
	}
	return false
}

// noteExcluded names the listed paths that an excluded name cuts off.
func (j *Job) noteExcluded(dir *node, only *Selection) {
	for _, name := range only.names() {
		if j.excluded.Match(name) {
			for _, end := range only.at(name).ends(&node{parent: dir, name: name}) {
				j.pass(end, "it is listed, but excluded")
			}
		}
	}
}

// noteUnknown takes some listed names of a folder that neither tree has. A repeat finds that of all that it has deleted, so it is
// a failure only if the list seems to mean something else. from or to is nil if that tree lacks the folder.
func (j *Job) noteUnknown(ctx context.Context, from, to *node, only *Selection, names []string) {
	if len(names) == 0 {
		return
	}
	unlisted := map[string]string{}
	for tree, dir := range map[*side]*node{&j.source: from, &j.target: to} {
		if dir == nil || !dir.IsDir() {
			continue
		}
		entries, err := (*tree).list(ctx, new(*dir))
		if err != nil {
			j.fail(ctx, dir, fmt.Errorf("it cannot be searched for listed names: %w", err))
		}
		for _, n := range entries {
			if !only.at(n.name).isWhole() {
				unlisted[looseName(n.name)] = n.name
			}
		}
	}
	for _, name := range names {
		err := checkMeant(name, unlisted)
		for _, end := range only.at(name).ends(&node{parent: to, name: name}) {
			if err != nil {
				j.fail(ctx, end, fmt.Errorf("it is listed, but neither tree has it: %w", err))
			} else {
				j.Counts.Unknown.Add(1)
				j.pass(end, "it is listed, but neither tree has it")
			}
		}
	}
}

// checkMeant fails if a name that nothing has looks like a slip. unlisted has the folder's other names, by their looseName.
func checkMeant(name string, unlisted map[string]string) error {
	switch {
	case strings.Contains(name, `\`):
		return errors.New("write a path with forward slashes, and without escapes")
	case strings.ContainsAny(name, "*?"):
		return errors.New("a list takes no patterns")
	}
	columns := strings.FieldsFunc(name, func(r rune) bool { return strings.ContainsRune("\t,;|", r) })
	for _, part := range append(columns, name) {
		if meant, found := unlisted[looseName(part)]; found {
			return fmt.Errorf("if %q is meant, spell it just so, with nothing but the path on its line", meant)
		}
	}
	return nil
}
