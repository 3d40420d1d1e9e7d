package planner

import (
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A claimed name stays barred until its claimant releases it, or an operator asks for it back.

func claim(draft *config.Config, names []ident.NodeName, by string) (changed bool, _ error) {
	if by == "" || len(by) > longestText {
		return false, fmt.Errorf("a claimant's name has 1 to %d bytes", longestText)
	}
	if i := slices.IndexFunc(names, func(name ident.NodeName) bool { return !slices.Contains(draft.Barred, name) }); i >= 0 {
		return false, fmt.Errorf("the drain of node %s was undone: it is not safe to terminate", names[i])
	}
	if err := checkUnclaimed(draft, names, by); err != nil {
		return false, err
	}
	for _, name := range names {
		if c := (config.Claim{Name: name, By: by}); !slices.Contains(draft.Claims, c) {
			draft.Claims, changed = append(draft.Claims, c), true
		}
	}
	return changed, nil
}

func release(draft *config.Config, names []ident.NodeName, by string) (changed bool) {
	before := len(draft.Claims)
	draft.Claims = slices.DeleteFunc(draft.Claims, func(c config.Claim) bool { return c.By == by && slices.Contains(names, c.Name) })
	return len(draft.Claims) < before
}

func checkUnclaimed(c *config.Config, names []ident.NodeName, exceptBy string) error {
	for _, claim := range c.Claims {
		if claim.By != exceptBy && slices.Contains(names, claim.Name) {
			return fmt.Errorf("the autoscaler at %q may still terminate node %s", claim.By, claim.Name)
		}
	}
	return nil
}
