package cache

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple SiteCaller SiteRequest SiteReply SiteHolding
//msgp:ignore SiteWatchdog

var (
	// MayServe goes from a site cache to any node, and fails if that would refuse the caller.
	MayServe = wire.Method[SiteCaller, wire.Empty]{ID: 656, Name: "may-serve", Role: creds.ReadOnly, Confined: wire.ByHandler}
	// SiteRead goes to a site cache, and returns a range of a chunk as its payload.
	SiteRead = wire.Method[SiteRequest, SiteReply]{ID: 657, Name: "site-read", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk}
	// SiteLoad returns once a site cache has all of a chunk on its disk, unless that is a guess.
	SiteLoad = wire.Method[SiteRequest, wire.Empty]{ID: 658, Name: "site-load", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk}
	// SiteHas asks whether a chunk that was loaded has not been evicted since.
	SiteHas = wire.Method[SiteRequest, SiteHolding]{ID: 761, Name: "site-has", Role: creds.ReadOnly, Confined: wire.ByInodes}
)

// SiteCaller is a client of a site cache, and the inode that it wants or zero.
type SiteCaller struct {
	Name    string
	Serial  uint64
	Project ident.Project
	Ino     ident.Ino
}

// SiteRequest names a chunk as its owner has described it to the sender.
type SiteRequest struct {
	Name   chunk.Name
	Length uint32
	Fresh  bool
	// From and To are for SiteRead.
	From, To uint32
	// Guess is for SiteLoad. It leaves a chunk alone of which the cache has any part.
	Guess bool
}

// SiteReply answers SiteRead.
type SiteReply struct {
	Sum uint64 // of the payload and its address
	// Waited is the time that the cache has spent waiting for the nodes, which a reader would have spent too.
	Waited time.Duration
	// Coming says that there is no payload yet, since the link is busy. The reader asks again.
	Coming bool
}

// SiteHolding answers SiteHas.
type SiteHolding struct{ Has bool }

// AnswerSiteCaches has a node answer MayServe.
func AnswerSiteCaches(server *wire.Server) {
	MayServe.Handle(server, func(ctx context.Context, _ creds.Identity, caller *SiteCaller, _ []byte) (*wire.Empty, [][]byte, error) {
		if err := wire.Admit(ctx, caller.Project); err != nil {
			return nil, nil, err
		}
		return nil, nil, server.WouldServe(ctx, caller.Name, caller.Serial, caller.Project, caller.Ino)
	})
}

// AnswerPings has a site cache answer a SiteWatchdog.
func AnswerPings(server *wire.Server) {
	pingMethod.Handle(server, func(context.Context, creds.Identity, *wire.Empty, []byte) (*wire.Empty, [][]byte, error) {
		return nil, nil, nil
	})
}

// Ping makes an empty call to a node, over the connection that requests for names use.
func (r *Reader) Ping(ctx context.Context, addr string) error {
	_, _, err := pingMethod.Call(ctx, r.options.Client, addr, &wire.Empty{})
	return err
}

// SiteWatchdog tells a site cache that is fetching from one that has gone silent.
type SiteWatchdog struct{ watchdog *watchdog }

// NewSiteWatchdog needs no closing.
func NewSiteWatchdog(client *wire.Client) SiteWatchdog {
	return SiteWatchdog{newWatchdog(context.Background(), client, nil)}
}

// ErrOverdue ends a call to a cache that does answer its pings.
var ErrOverdue = errors.New("it gets nothing from the cluster")

// Call gives a call up once its cache has been silent for a third of a second, or with ErrOverdue once it has taken 6 s.
func (w SiteWatchdog) Call(ctx context.Context, addr string, call func(context.Context) error) error {
	return w.watchdog.call(ctx, addr, 2, func(ctx context.Context) error {
		err := call(ctx)
		if err != nil && wire.Is(context.Cause(ctx), wire.Busy) {
			return ErrOverdue
		}
		return err
	})
}
