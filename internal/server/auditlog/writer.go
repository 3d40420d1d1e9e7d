package auditlog

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/project"
)

const (
	shipEvery = 30 * time.Second
	// shipRest keeps a run of commands from making an object each.
	shipRest   = time.Second
	putTimeout = 20 * time.Second
	// mostWaiting bounds the events that a node keeps in memory while the bucket is down.
	mostWaiting = 1 << 17
)

// Ship has a node store all the events that it has.
var Ship = wire.Method[wire.Empty, wire.Empty]{ID: 680, Name: "ship-events", Role: creds.Admin}

// unlogged are the operators' calls that change nothing, and that a command makes many times. Any other is logged.
var unlogged = strings.Fields("identify witness fetch-config reread-config survey observe slow-calls sum-usage ship-events snapshot-holdings " +
	"audit-shard audit-page audit-names audit-inode audit-publications audit-version last-salvage diff-inodes diff-names past-names")

// Options connects a Writer to its node.
type Options struct {
	Node   ident.NodeName
	Bucket bucket.Bucket
	Clock  clock.Clock
	Random *rand.Rand
	Log    *slog.Logger
}

// Shipper is shard.Host.ShipEvents.
type Shipper func(context.Context, func([]event.Event) error) (more bool, _ error)

// Writer stores one node's events. It is that node's wire.Witness. Connections and commands wait in memory, and changes in their shards.
type Writer struct {
	Options
	// On follows the policy.
	On atomic.Bool

	shipChanges      Shipper
	urgent, shipping chan struct{}

	mu       sync.Mutex
	waiting  map[occurrence]time.Time
	commands uint64
	dropped  int
}

// occurrence is an event without its time. Only a command has a number, so a connection waits once, however often it is made.
type occurrence struct {
	event.Event
	number uint64
}

// NewWriter returns a writer that is off.
func NewWriter(options Options) *Writer {
	return &Writer{Options: options, urgent: make(chan struct{}, 1), shipping: make(chan struct{}, 1), waiting: map[occurrence]time.Time{}}
}

// Serve gives the writer its node's shards, and has it answer Ship. It comes before Run and Flush.
func (w *Writer) Serve(server *wire.Server, shipChanges Shipper) {
	w.shipChanges = shipChanges
	Ship.Handle(server, func(ctx context.Context, _ creds.Identity, _ *wire.Empty, _ []byte) (*wire.Empty, [][]byte, error) {
		return &wire.Empty{}, nil, w.Flush(ctx)
	})
}

// Connected implements wire.Witness.
func (w *Writer) Connected(peer wire.Peer, refusal error) {
	if w.On.Load() && refusal != nil {
		w.note(event.Refuse, peer, 0, fmt.Sprintf("at %s: %v", w.Node, refusal))
	} else if w.On.Load() && peer.Identity.Role != creds.Node {
		w.note(event.Connect, peer, 0, fmt.Sprint("to ", w.Node))
	}
}

// Commanded implements wire.Witness.
func (w *Writer) Commanded(peer wire.Peer, method string, request any) {
	change, _ := request.(*config.PolicyChange)
	if starts := change != nil && change.Audit != nil && *change.Audit; !w.On.Load() && !starts || slices.Contains(unlogged, method) {
		return
	}
	given := map[string]any{}
	for field, value := range reflect.ValueOf(request).Elem().Fields() {
		if field.IsExported() && !value.IsZero() {
			given[field.Name] = value.Interface()
		}
	}
	text, _ := json.Marshal(given) //nolint:errchkjson // a message has only plain fields
	plainly := strings.NewReplacer(`"`, "'", fmt.Sprint(":", project.Unlimited), ":none")
	w.note(event.Command, peer, folderOf(request), fmt.Sprintf("%s %.1000s", method, plainly.Replace(string(text))))
	select {
	case w.urgent <- struct{}{}:
	default:
	}
}

// IsSwitch reports whether an event is the command to turn the log on or off.
func IsSwitch(e *event.Event) bool {
	return e.Op == event.Command && strings.HasPrefix(string(e.Detail), "change-policy ") && strings.Contains(string(e.Detail), "'Audit':")
}

// folderOf returns the folder that a command concerns, or zero.
func folderOf(request any) ident.Ino {
	switch r := request.(type) {
	case *project.AdoptRequest:
		return r.Top
	case *project.Quota:
		return r.Project.Top()
	}
	return 0
}

func (w *Writer) note(op event.Op, peer wire.Peer, folder ident.Ino, detail string) {
	e := occurrence{Event: event.Event{Op: op, Actor: event.ActorOf(peer), Ino: folder, IsDir: folder != 0, Detail: event.Text(detail)}}
	w.mu.Lock()
	defer w.mu.Unlock()
	if op == event.Command {
		w.commands++
		e.number = w.commands
	}
	if len(w.waiting) >= mostWaiting {
		w.dropped++
	} else if w.waiting[e].IsZero() {
		w.waiting[e] = w.Clock.Wall()
	}
}

// Run stores events until ctx ends.
func (w *Writer) Run(ctx context.Context) {
	for clock.Sleep(ctx, shipRest) == nil {
		select {
		case <-time.After(shipEvery - shipRest):
		case <-w.urgent:
		case <-ctx.Done():
		}
		if err := w.Flush(ctx); err != nil && ctx.Err() == nil {
			w.Log.Warn("cannot store the audit log yet", "error", err)
		}
	}
}

// FlushBriefly comes before a node leaves, which must not wait long for it.
func (w *Writer) FlushBriefly(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_ = w.Flush(ctx) // the changes' events stay in their shards
}

// Flush returns once the bucket has all the events from before the call.
func (w *Writer) Flush(ctx context.Context) error {
	select {
	case w.shipping <- struct{}{}:
		defer func() { <-w.shipping }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		if more, err := w.shipChanges(ctx, func(changes []event.Event) error { return w.store(ctx, changes) }); !more {
			return err
		}
	}
}

// store makes one object of some changes and of all that waits in memory.
func (w *Writer) store(ctx context.Context, events []event.Event) error {
	w.mu.Lock()
	taken, dropped := maps.Clone(w.waiting), w.dropped
	w.mu.Unlock()
	for e, at := range taken {
		e.Time = at
		events = append(events, e.Event)
	}
	if len(events) == 0 {
		return nil
	}
	slices.SortStableFunc(events, func(a, b event.Event) int { return a.Time.Compare(b.Time) })
	object, err := encode(events)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	key := fmt.Sprintf("%s-%s-%016x.jsonl.gz", keyAt(w.Clock.Wall()), w.Node, w.Random.Uint64())
	if _, err := w.Bucket.Put(ctx, key, object, bucket.IfAbsent); err != nil {
		return err
	}
	if dropped > 0 {
		w.Log.Warn("the audit log lacks some connections and commands, since too many were waiting for the bucket", "events", dropped)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.waiting, func(e occurrence, _ time.Time) bool { return !taken[e].IsZero() })
	w.dropped -= dropped
	return nil
}
