// Package control defines the calls by which nodes watch each other, and by which an operator steers them.
package control

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PollRequest PollReply Known Survey Sighting Identity Token
//msgp:limit arrays:65536

var (
	// Poll is a watcher's question to a node, and the node's sign of life.
	Poll = wire.Method[PollRequest, PollReply]{ID: 700, Name: "poll", Role: creds.Node}
	// Fetch returns what the node has of the configuration beyond the caller's epoch.
	Fetch = wire.Method[Known, config.Delta]{ID: 701, Name: "fetch-config", Role: creds.Admin}
	// Ask has the node put a request into its next epoch, and returns once the bucket has accepted that. It fails
	// with wire.Failed if the request is refused, and with wire.Busy if the bucket does not answer.
	Ask = wire.Method[planner.Request, Known]{ID: 702, Name: "ask", Role: creds.Admin}
	// Look has the node poll every node afresh.
	Look = wire.Method[Known, Survey]{ID: 703, Name: "survey", Role: creds.Admin}
	// Flush returns once all that the node's shards had acknowledged is in the bucket. Another boot refuses it.
	Flush = wire.Method[Identity, wire.Empty]{ID: 704, Name: "flush", Role: creds.Admin}
	// Identify says which process is listening, and sends the payload back.
	Identify = wire.Method[wire.Empty, Identity]{ID: 705, Name: "identify", Role: creds.Admin}
	// Join is Ask for a node that announces itself.
	Join = wire.Method[planner.Join, Known]{ID: 706, Name: "join", Role: creds.Node}
	// Finalize is Ask for the end of an upgrade.
	Finalize = wire.Method[planner.Finalizing, Known]{ID: 740, Name: "finalize", Role: creds.Admin}
	// ChangePolicy is Ask for that.
	ChangePolicy = wire.Method[config.PolicyChange, Known]{ID: 679, Name: "change-policy", Role: creds.Admin}
	// Reread has the node read the bucket, unless it has the epoch already.
	Reread = wire.Method[Known, wire.Empty]{ID: 730, Name: "reread-config", Role: creds.Admin}
	// Witness has the node look for a config.Token in its bucket. It fails with wire.Stale if that is not there.
	Witness = wire.Method[Token, wire.Empty]{ID: 708, Name: "witness", Role: creds.Admin}
	// Try succeeds if the node passes the trial.
	Try = wire.Method[probe.Trial, wire.Empty]{ID: 709, Name: "try-bucket", Role: creds.Node}
	// Tell is how the writer of an epoch passes it on. A node that misses it fetches the epoch when next polled.
	Tell = wire.Method[config.Delta, wire.Empty]{ID: 707, Name: "tell-config", Role: creds.Node}
)

// Reach makes a call that is harmless to repeat, and repeats it once if its connection fails. After a peer's power
// cut, the first call only finds out that the old connection is dead.
func Reach[Req, Resp any](ctx context.Context, method wire.Method[Req, Resp], c *wire.Client, addr string, req *Req, payload ...[]byte) (*Resp, error) {
	reply, _, err := method.Call(ctx, c, addr, req, payload...)
	if wire.Is(err, wire.Unreachable) {
		reply, _, err = method.Call(ctx, c, addr, req, payload...)
	}
	return reply, err
}

// Known is the latest epoch that the sender has.
type Known struct{ Epoch ident.Epoch }

// Token is a config.Token.
type Token struct{ Number uint64 }

// Identity tells one process from another at the same address.
type Identity struct {
	Boot  ident.Boot
	Epoch ident.Epoch
	// Connected is as in PollReply. It is also set if the node knows that the cluster has stopped, and unset if it is CutOff.
	Connected bool
}

// PollRequest says who is watching.
type PollRequest struct {
	Boot  ident.Boot
	Addr  string
	Epoch ident.Epoch
	// Watching is unset in a poll that is only part of a Survey.
	Watching bool
	// Connected is set if the watcher hears another zone.
	Connected bool
	// Able is set if it could also run the planner, because the bucket takes its writes.
	Able bool
	// Seasoned is set if it has watched for long enough to know who is dead, its large messages get through, and it is not
	// on the worse end of a cut. That goes before seniority.
	Seasoned bool
	// Missing lists the nodes that have not answered the watcher's last polls.
	Missing []ident.Boot
	// Ended lists those whose machines refuse connections. They no longer count as seniors of the watcher.
	Ended []ident.Boot
	// Throttled is set while the caller gets only SlowDown. It plans only if no other can.
	Throttled bool
}

// PollReply is a node's answer to a watcher.
type PollReply struct {
	// Epoch is the latest that the node has, which may be later than the Report's.
	Epoch  ident.Epoch
	Report planner.Report
	// SeniorSilence is how long ago the node was last polled by an Able watcher that goes before this one.
	SeniorSilence time.Duration
	// Connected is set if the node is in touch with another zone, and its Report is recent.
	Connected bool
	// BucketTrouble is the node's last failure to read or write the configuration, unless it has succeeded since.
	BucketTrouble string
	// Heard is every reading of counters that the node has, unless the caller is Watching.
	Heard []config.Tally
	// Relayed has the reports of those Missing nodes that this one, if it watches, has just heard from.
	Relayed []planner.Report
	// PolledBy lists those Missing nodes that have just polled this one, and so are watchers that live.
	PolledBy []ident.Boot
}

// Survey is the cluster as one node finds it.
type Survey struct {
	Delta config.Delta
	Nodes []Sighting // in the order of the configuration's
	Total config.Counters
}

// Sighting is one node's part in a Survey.
type Sighting struct {
	Answered bool
	// Reply is the node's last, or zero, if it did not answer this time.
	Reply PollReply
}
