// Package auditsearch finds events in the audit log, and gives each the paths that it had at the time.
//
// An owner knows only the numbers of a change's folders. But the log has every later rename and removal, and the tree has what
// has not moved since, so together they tell where each folder was.
package auditsearch

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/server/auditlog"
)

// MaxFound bounds a result, which is sorted in memory.
const MaxFound = 1_000_000

// Query says which events are wanted. Each zero field lets all pass.
type Query struct {
	Since, Until time.Time
	// Path is from the root. An event passes if it concerns that path, or anything below it, or moves a folder above it.
	Path string
	User *uint32
	// Host is a host's name or address, and Credential a credential's name or serial.
	Host, Credential string
	Ops              []event.Op
	// Ship, unless nil, has the nodes store their events, so that the search learns what has moved while it ran.
	Ship func()
}

// Found is an event with its paths.
type Found struct {
	event.Event
	Path    event.Text `json:"path,omitempty"`
	NewPath event.Text `json:"new_path,omitempty"`
}

// Result is what a search has found, oldest first.
type Result struct {
	Found []Found
	// Damaged are the keys of the objects that could not be searched.
	Damaged []string
	// Unplaced counts the events that were left out only because their paths are not whole.
	Unplaced int
	// Switched is the last time since the start of the query at which the log was turned on or off, or zero.
	Switched time.Time
}

func (q *Query) admits(e *event.Event) bool {
	return !e.Time.Before(q.Since) && (q.Until.IsZero() || e.Time.Before(q.Until)) &&
		(q.User == nil || e.User != nil && *e.User == *q.User) &&
		(len(q.Ops) == 0 || slices.Contains(q.Ops, e.Op) || removes(e) && slices.Contains(q.Ops, event.Remove)) &&
		(q.Host == "" || q.Host == e.Addr || wire.Evicts([]string{q.Host}, string(e.Client))) &&
		(q.Credential == "" || q.Credential == string(e.Credential) || q.Credential == e.Serial)
}

func mayMoveFolder(e *event.Event) bool { return e.IsDir || e.Op == event.Exchange }

// removes reports whether a rename has taken a name from a file or a tree for good.
func removes(e *event.Event) bool { return isPrivate(e.To) || e.Op == event.Rename && e.Other != 0 }

func (q *Query) admitsPaths(f *Found) bool {
	wanted := event.Text(path.Join("/", q.Path))
	within := func(inner, outer event.Text) bool {
		return outer != "" && strings.HasPrefix(string(inner)+"/", string(outer)+"/")
	}
	return q.Path == "" || wanted == "/" && f.Path != "" || within(f.Path, wanted) || within(f.NewPath, wanted) ||
		f.From.Name != "" && (within(wanted, f.Path) || within(wanted, f.NewPath))
}

// Search reads the log several times, so that it need keep only what it finds and the moves that bear on that. tree may
// be nil, and paths then start with the number of the first folder that has not moved since.
func Search(ctx context.Context, b bucket.Bucket, tree *survey.Namer, q Query) (*Result, error) {
	keys, err := auditlog.Keys(ctx, b, q.Since)
	if err != nil {
		return nil, err
	}
	past := history{tree: tree, moves: map[ident.Ino][]move{}, discarded: map[ident.Ino]event.Place{}, askedIn: map[ident.Ino]int{}}
	files := map[ident.Ino]bool{}
	_, err = auditlog.Read(ctx, b, keys, func(e *event.Event) error {
		past.add(e, func(ident.Ino) bool { return mayMoveFolder(e) })
		if e.Ino != 0 && !e.IsDir && e.From.Name == "" && q.admits(e) {
			files[e.Ino] = true
		}
		return nil
	})
	if err == nil && len(files) > 0 {
		_, err = auditlog.Read(ctx, b, keys, func(e *event.Event) error {
			past.add(e, func(ino ident.Ino) bool { return files[ino] })
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	// The tree is newer than the objects. A round stands only once the later ones show no move of what it has asked about.
	// Each further round asks only about the folders that those moves have left, so there are few.
	for known := keys; ; {
		past.round++
		result, err := q.find(ctx, b, keys, &past)
		if err != nil || len(past.askedIn) == 0 {
			return result, err
		}
		if q.Ship != nil {
			q.Ship()
		}
		all, err := auditlog.Keys(ctx, b, q.Since)
		if err != nil {
			return nil, err
		}
		later := slices.DeleteFunc(slices.Clone(all), func(key string) bool { _, is := slices.BinarySearch(known, key); return is })
		outdated := false
		damaged, err := auditlog.Read(ctx, b, later, func(e *event.Event) error {
			past.add(e, func(ino ident.Ino) bool { return mayMoveFolder(e) || files[ino] })
			outdated = outdated || past.outdates(e)
			return nil
		})
		if known = all; err != nil || !outdated || len(damaged) > 0 {
			result.Damaged = append(result.Damaged, damaged...)
			return result, err
		}
	}
}

// find returns the wanted events among those of some objects.
func (q *Query) find(ctx context.Context, b bucket.Bucket, keys []string, past *history) (result *Result, err error) {
	past.sort()
	result = new(Result)
	result.Damaged, err = auditlog.Read(ctx, b, keys, func(e *event.Event) error {
		if auditlog.IsSwitch(e) && e.Time.After(q.Since) && e.Time.After(result.Switched) {
			result.Switched = e.Time
		}
		if !q.admits(e) {
			return nil
		}
		found, err := past.locate(ctx, e)
		if q.admitsPaths(&found) {
			result.Found = append(result.Found, found)
		} else if found.Path != "" && !path.IsAbs(string(found.Path)) {
			result.Unplaced++
		}
		if len(result.Found) > MaxFound {
			return fmt.Errorf("over %d events match: narrow the search", MaxFound)
		}
		return err
	})
	slices.SortFunc(result.Found, func(a, b Found) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Pos, b.Pos))
	})
	result.Found = slices.CompactFunc(result.Found, func(a, b Found) bool { return a.Pos != 0 && a.Pos == b.Pos && a.Shard == b.Shard })
	return result, err
}
