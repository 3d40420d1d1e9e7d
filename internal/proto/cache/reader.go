package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

const (
	// A round tries up to nodesPerRound nodes. Each round waits longer to start, and each try is more patient.
	nodesPerRound  = 3
	firstBackoff   = 10 * time.Millisecond
	longestBackoff = time.Second
	mostStretch    = 16
	mostBadCopies  = 4
	// Blocks are cut only if that saves one part in leastCut, since the node must then check them. A read of whole blocks
	// names its bytes too, since a disk then serves a short one with least work.
	leastCut = 8
)

// ReaderOptions configures a Reader.
type ReaderOptions struct {
	Router *route.Router
	Client *wire.Client
	Zone   ident.Zone // whose nodes it reads from. Without one, it asks each chunk's first holder
	Random *rand.Rand // safe for concurrent use
	// Keep has each read wait until its node has cached the whole chunk, however far behind its disk is.
	Keep bool
	// Far, if set, reports whether the nodes are at the other end of a long link.
	Far func() bool
}

// Reader is a client's way into the cache. It needs no closing: its pings end with the wire.Client.
type Reader struct {
	options    ReaderOptions
	placements placements
	watchdog   *watchdog
	spreads    spreads
	adoption   adoption
	replicas   nearReplicas
	hedges     hedgeBudget
}

// NewReader makes a Reader.
func NewReader(options ReaderOptions) *Reader {
	r := &Reader{options: options, placements: placements{router: options.Router}, watchdog: newWatchdog(context.Background(), options.Client, options.Router)}
	r.watchdog.far = options.Far
	return r
}

// Read returns bytes of a chunk, verified, and fewer only at its end. Nobody may change them. It fails with wire.Stale if
// the name is outdated and no cache has it, with wire.Corrupt if there is no good copy, and with wire.Denied if the client is
// shut out. Otherwise it tries until ctx ends.
func (r *Reader) Read(ctx context.Context, name chunk.Name, offset, length int) ([]byte, error) {
	return r.Borrow(ctx, name, offset, length, nil)
}

// Borrow is Read into a pooled buffer, as in wire.Method.Borrow.
func (r *Reader) Borrow(ctx context.Context, name chunk.Name, offset, length int, lent *wire.Lent) ([]byte, error) {
	if offset < 0 || offset >= chunk.Size || length <= 0 || name.Ino == 0 {
		return nil, wire.Errorf(wire.Invalid, "%v has no %d bytes at %d", name, length, offset)
	}
	read := reading{skip: offset % chunk.BlockSize, length: min(length, chunk.Size-offset), lent: lent}
	blocks := (read.skip + read.length + chunk.BlockSize - 1) / chunk.BlockSize
	read.request = readRequest{Name: name, First: uint16(offset / chunk.BlockSize), Count: uint16(blocks), MayRedirect: true, Keep: r.options.Keep}
	if whole := blocks * chunk.BlockSize; read.length <= whole-whole/leastCut || read.length == whole {
		read.request.Skip, read.request.Length = uint32(read.skip), uint32(read.length)
	}
	backoff := retry.Backoff{First: firstBackoff, Longest: longestBackoff, Random: r.options.Random}
	for {
		data, err := r.round(ctx, &read)
		if err == nil || final(err) || wire.Is(err, wire.Denied) {
			return data, err
		}
		r.options.Router.Refresh()
		if ended := backoff.Wait(ctx); ended != nil {
			return nil, fmt.Errorf("%w while reading %v (last: %s)", ended, name, err.Error())
		}
	}
}

// Load has a chunk's holder fetch it, since it is about to be read. It tries once. If the read will come sooner than the
// bucket could answer, a copy in another zone is enough.
func (r *Reader) Load(ctx context.Context, name chunk.Name, readIn time.Duration) error {
	node, _ := r.choose(placeHash(name), nil, shunned{})
	if node == nil {
		return errNoCacheNode
	}
	if readIn < overtakeAfter {
		oneByte := reading{request: readRequest{Name: name, Count: 1, Length: 1}, length: 1}
		if _, held := r.askLenders(ctx, r.placements.current().caching.holders(placeHash(name)), oneByte); held {
			return nil
		}
	}
	_, _, err := loadMethod.Call(ctx, r.options.Client, node.addr, &name)
	return err
}

var errNoCacheNode = errors.New("no node is caching")

// reading is one Read so far.
type reading struct {
	request             readRequest
	skip, length        int
	failures, badCopies int
	lent                *wire.Lent // nil, or set by each call
}

// round fails with wire.Denied only if no node that has answered says otherwise, since one may have an old configuration.
func (r *Reader) round(ctx context.Context, read *reading) (data []byte, err error) {
	request, hash := &read.request, placeHash(read.request.Name)
	err = errNoCacheNode
	var failed shunned
	var denial, other error
	for tried := make([]string, 0, nodesPerRound); len(tried) < nodesPerRound && ctx.Err() == nil; {
		var node *member
		if node, request.Spread = r.choose(hash, tried, failed); node == nil {
			break
		}
		request.Near, request.Referral = node.zone == r.options.Zone, unreferred
		// A small read at a chunk's start may be all of it, which its node had better borrow and keep.
		if request.Near && read.failures == 0 && (request.First > 0 || request.Count > borrowedBlocks) {
			request.Referral = referable
		}
		var reply *readReply
		if reply, data, err = r.ask(ctx, node.addr, read); err == nil && reply.Missed {
			r.spreads.set(hash, reply.Spread)
			if lent, found := r.askLenders(ctx, r.placements.current().all.named(reply.Lenders), *read); found {
				return lent, nil
			}
			request.Referral = returned
			reply, data, err = r.ask(ctx, node.addr, read)
		}
		request.MayRedirect = false
		switch {
		case err == nil:
			if r.spreads.set(hash, reply.Spread); !reply.Redirect {
				return data, nil
			}
			err = errNoCacheNode
			continue
		case final(err):
			return nil, err
		case errors.Is(err, errBadCopy):
			if read.badCopies++; read.badCopies == mostBadCopies {
				return nil, wire.Errorf(wire.Corrupt, "%v", err)
			}
		}
		if wire.Is(err, wire.Denied) {
			denial = err
		} else if route.IsAnswer(err) {
			other = err
		}
		failed.note(node, err)
		tried = append(tried, node.addr)
		read.failures++
	}
	return nil, cmp.Or(other, denial, err)
}

// ask makes one call, and verifies any bytes that it brings.
func (r *Reader) ask(ctx context.Context, addr string, read *reading) (reply *readReply, data []byte, _ error) {
	request, stretch := &read.request, min(1+read.failures, mostStretch)
	if request.Keep { // No program waits, and another node would keep the chunk where its readers do not look.
		stretch = mostStretch
	}
	err := r.watchdog.read(ctx, addr, stretch, read.length, func(ctx context.Context, lane wire.Lane) (_ int, err error) {
		var payload []byte
		calling, stop := r.hedged(ctx, addr, lane, *read)
		reply, payload, err = readMethod.In(lane).Borrow(calling, r.options.Client, addr, request, read.lent)
		stop()
		switch hedge, won := errors.AsType[*hedgedError](err); {
		case won:
			reply, data = &readReply{}, hedge.data
			return 0, nil
		case err != nil || reply.Redirect:
			return 0, err
		case reply.Missed && request.Referral != referable && request.Referral != referred:
			return 0, wire.Errorf(wire.Invalid, "%s answered a read of %v with no bytes", addr, request.Name)
		case reply.Missed:
			return 0, nil
		case reply.Cut:
			data = payload
			return len(data), verifyCut(addr, request, reply, payload)
		}
		blocks, err := verifyReply(ctx, r.options.Client, addr, request.Name, int(request.First), int(request.Count), payload)
		data = cut(blocks.Data, read.skip, read.length)
		return len(data), err
	})
	return reply, data, err
}

// choose returns the node to ask next, or nil, and how many it was drawn from. The reader's zone comes first,
// the shunned later, and suspects last. When the nodes in use are exhausted any other will do,
// since there may be times when all are joining or leaving.
func (r *Reader) choose(hash nameHash, tried []string, failed shunned) (node *member, spread uint8) {
	newest := r.placements.current()
	p := r.adoption.of(newest, r.options.Random)
	untried := func(m *member) bool { return !slices.Contains(tried, m.addr) }
	trusted := func(m *member) bool { return untried(m) && r.watchdog.trusts(m.addr) }
	promising := func(m *member) bool { return !failed.has(m) && trusted(m) }
	near := func(m *member) bool { return m.zone == r.options.Zone && promising(m) }
	if spread = r.spreads.get(hash); spread > 0 {
		copies := p.caching.top(hash, int(spread), near)
		drawn := len(copies)
		if drawn == 0 { // the reader's zone is slow, or does not cache
			copies, drawn = p.caching.top(hash, int(spread)*p.zones, promising), int(spread)
		}
		if len(copies) > 0 {
			return copies[r.options.Random.IntN(len(copies))], uint8(min(drawn, len(copies)))
		}
	}
	if node = p.caching.best(hash, near); node != nil {
		return node, 0
	}
	for _, eligible := range []func(*member) bool{promising, trusted, untried} {
		for _, among := range []members{p.caching, newest.caching, newest.all} {
			if node = among.best(hash, eligible); node != nil {
				return node, 0
			}
		}
	}
	return nil, 0
}
