package project

import (
	"cmp"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Add adds other shards' totals to t.
func (t *Totals) Add(other *Totals) {
	t.Tree, t.Uncounted = t.Tree.Plus(other.Tree), t.Uncounted+other.Uncounted
	for _, part := range other.Accounts {
		i, found := t.find(part.Project)
		if !found {
			t.Accounts = slices.Insert(t.Accounts, i, Account{Project: part.Project})
		}
		a := &t.Accounts[i]
		a.Used, a.Limit = a.Used.Plus(part.Used), a.Limit.Plus(part.Limit)
		a.Queued, a.Visited, a.Shared = a.Queued+part.Queued, a.Visited+part.Visited, a.Shared+part.Shared
		a.Exists, a.Adopting = a.Exists || part.Exists, a.Adopting || part.Adopting
	}
}

func (t *Totals) find(id ident.Project) (int, bool) {
	return slices.BinarySearchFunc(t.Accounts, id, func(a Account, id ident.Project) int { return cmp.Compare(a.Project, id) })
}

// Of returns a project's account, which is empty if there is none.
func (t *Totals) Of(id ident.Project) Account {
	if i, found := t.find(id); found {
		return t.Accounts[i]
	}
	return Account{Project: id}
}

// Existing returns the accounts of the projects whose top folders have not been removed.
func (t *Totals) Existing() []Account {
	return slices.DeleteFunc(slices.Clone(t.Accounts), func(a Account) bool { return !a.Exists })
}
