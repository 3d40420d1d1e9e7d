package namespace

import (
	"cmp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A silent client may still be waiting for an answer, or to learn that it has none. It gets a mark, which is an Answer in
// the slot past its last. While the mark stands, none of its answers after the mark's position is dropped.

func spareKey(client ident.Client) string {
	return answerKey(fsop.Ticket{Client: client, Slot: fsop.MaxSlots})
}

// sparedAfter returns the position in a client's mark.
func (t *Txn) sparedAfter(client ident.Client) (_ ident.Pos, marked bool, _ error) {
	mark, marked, err := get[Answer](t.Map, spareKey(client))
	return mark.Result.Pos, marked, err
}

// OldAnswers is what a shard could drop.
type OldAnswers struct {
	// Count leaves out those of silent clients.
	Count int
	// Silent are the silent clients that have answers of any age, or a mark. The same one may come twice.
	Silent []ident.Client
}

// FindOldAnswers looks at a batch of the answers for those given at or before through. Its cursors are as in ForgetAnswers.
func (t *Txn) FindOldAnswers(cursor string, through ident.Pos, silent map[ident.Client]bool) (old OldAnswers, next string, err error) {
	seen := 0
	err = each(t.Map, max(cursor, key(classAnswer)), key(classAnswer+1), func(key string, answer Answer) bool {
		if seen++; batchSize.Exceeded(seen) {
			next = key
			return false
		}
		if client := ident.Client(number(key, 0)); silent[client] {
			old.Silent = append(old.Silent, client)
		} else if answer.Result.Pos <= through {
			old.Count++
		}
		return true
	})
	return old, next, err
}

// SpareAnswers marks a batch of silent clients, and returns the others.
func (t *Txn) SpareAnswers(silent []ident.Client) (rest []ident.Client, _ error) {
	for i, client := range silent {
		if batchSize.Exceeded(i + 1) {
			return silent[i:], nil
		}
		if _, marked, err := t.sparedAfter(client); err != nil {
			return nil, err
		} else if !marked {
			t.put(spareKey(client), &Answer{Result: fsop.Result{Pos: t.Summary.Forgotten}})
		}
	}
	return nil, nil
}

// ForgetAnswers drops the answers given at or before through that no mark spares, and the marks of clients that are not
// silent. It looks at a batch of them, from a cursor that is empty at first, and returns the next cursor, which is empty
// at the end.
func (t *Txn) ForgetAnswers(cursor string, through ident.Pos, silent map[ident.Client]bool) (next string, err error) {
	var (
		seen    int
		marked  bool
		readErr error
	)
	err = each(t.Map, max(cursor, key(classAnswer)), key(classAnswer+1), func(key string, answer Answer) bool {
		if seen++; batchSize.Exceeded(seen) {
			next = key
			return false
		}
		switch client := ident.Client(number(key, 0)); {
		case key == spareKey(client):
			if !silent[client] {
				t.delete(key)
			}
		case answer.Result.Pos <= through:
			if _, marked, readErr = t.sparedAfter(client); readErr == nil && !marked {
				t.delete(key)
				t.Summary.Forgotten = max(t.Summary.Forgotten, answer.Result.Pos)
			}
		}
		return readErr == nil
	})
	return next, cmp.Or(err, readErr)
}
