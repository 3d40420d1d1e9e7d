package planner

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/probe"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Report Clients Build Expiring Detour Failure Throttling Traffic ShrinkReport ShardStatus Final
//msgp:limit arrays:65536
//msgp:replace level.Level with:uint8

// Report is what one boot of a node says of itself.
type Report struct {
	Boot ident.Boot
	// Serial rises with each report of the boot.
	Serial uint64
	// Epoch is that of a configuration which the node had acted on before it looked at its shards.
	Epoch    ident.Epoch
	Counters config.Counters
	Shards   []ShardStatus
	Volume   config.VolumeReport
	// Greeting is set while clients are connecting in a wave.
	Greeting bool
	// Pacing is set while flushes that a drain needs wait for the node's own pace, and not for the bucket.
	Pacing bool
	// CachePushed is set once a Draining node has passed on its hottest chunks.
	CachePushed bool

	// Quiesced and Flushed name the last config.StopAttempt for which the node has done each step.
	Quiesced ident.Epoch
	Flushed  ident.Epoch
	Final    []Final // with Flushed
	// GaveUp names the last attempt in which a step failed.
	GaveUp ident.Epoch

	Unheard []config.Silence
	// Load is as in ShardStatus, for the node's shards and its cache together.
	Load uint32
	// JournalFill and Release are for the operator alone.
	JournalFill float64
	Release     string
	// Credential is the serial of the node's own, so that no operator revokes it by mistake.
	Credential uint64
	// BucketFailures counts failed requests for data. A rise has the node try the configuration too, and WithoutBucket
	// is for how long every such try has failed.
	BucketFailures uint64
	WithoutBucket  time.Duration
	// RegainedBucket is set for BucketTimeout after that has ended.
	RegainedBucket bool

	Probes probe.Report
	// Work is as Load, but counts all that the node is asked for, by other nodes too.
	Work uint32
	// Failing has, for each verb, why requests to the bucket keep failing.
	Failing []Failure
	Clients Clients
	// Quitting is set once the node's process has been told to end.
	Quitting bool
	// Unreadable is set for a while after the node has failed a call for want of stored data.
	Unreadable bool
	// Overdue is set once a node that is Quitting has used up the time for which its drain may be paced.
	Overdue bool
	// HandsOver is set by the releases in which an owner's own replica can vouch alone for its segment.
	HandsOver bool
	// Knows is the highest level that the node understands.
	Knows level.Level
	// Throttling is for the operator alone.
	Throttling Throttling
	Traffic    Traffic
	// OnlyThrottled is for how long every read of the configuration has been throttled, if no recent pulse has passed either.
	OnlyThrottled time.Duration
	Shrink        ShrinkReport
	// Processors is as in config.Node.
	Processors uint16
}

// ShrinkReport is a node's part in a config.Shrink.
type ShrinkReport struct {
	// Former has the leavers' shards that the node has owned before. It has yet to prepare for ShardsToCopy of them.
	Former       []ident.Shard
	ShardsToCopy uint32
	// Congested is set while the node's commits are late.
	Congested bool
}

// Traffic is how many bytes a node has lately moved in each second.
type Traffic struct {
	Journal uint64
	// Link is for the busier direction, and includes the bucket.
	Link uint64
}

// Throttling is as tier.Throttling.
type Throttling struct {
	Share float64
	Paced bool
}

// Clients is what a node knows of its clients.
type Clients struct {
	Connected uint32
	// Hellos counts the clients that have exchanged large messages with this boot.
	Hellos uint32
	// Crowded is set while the node turns clients away for want of file descriptors.
	Crowded bool
	Detours []Detour
	// Suspended names some of the clients that get no leases, because they are slow to confirm revocations.
	Suspended []string
	Builds    []Build
	// Queued is set if so many have called within probe.Window that they had to wait their turns.
	Queued bool
	// Expiring has the credentials in use that end first. It is for the operator alone.
	Expiring []Expiring
}

// Expiring counts the connected clients that have one credential with an end.
type Expiring struct {
	Name    string
	Serial  uint64
	Expires int64 // in Unix seconds
	Clients uint32
}

// Build counts the connected clients that have one wire.Build.
type Build struct {
	Release          string
	WritableMappings bool
	Clients          uint32
}

// Detour counts the clients that go through the node, because they cannot reach the one at Addr.
type Detour struct {
	Addr    string
	Clients uint32
	Example string // the name of one
	// Writers counts those whose credentials may write. Only their word counts against the node.
	Writers uint32
}

// Failure is as tier.Failing.
type Failure struct{ Verb, Reason string }

// ShardStatus is a node's word on a segment that it writes, or is getting ready to write.
type ShardStatus struct {
	Shard   ident.Shard
	Epoch   ident.Epoch
	Serving bool
	Failed  bool   // the node has given up on the segment, or cannot read what it needs
	Waiting string // in plain words, if not Serving
	// Needed is as in config.ShardReport, if Serving.
	Needed []config.Link

	DirtyBytes int64
	DirtyAge   time.Duration
	// Load is the recent work of each second, in units of a small operation.
	Load uint32
	// Watermarks is zero unless Serving.
	Watermarks watermark.Report
	// Stalled is set while commits wait for a replica that is far behind. A handoff would wait too, and a takeover does not.
	Stalled bool
	// MustSkip is set if the segment takes no changes, since positions must be skipped first. Any handoff does that.
	MustSkip bool
	// Entered is the level of an upgrade once the owner has committed the record by which the shard enters it.
	Entered level.Level
	// Lapsed is set while the owner has no lease, because no second zone answers it. It then answers no call.
	Lapsed bool
	// Ahead is set while the owner's own replica lacks records that the owner no longer has, and so could not vouch alone.
	Ahead bool
	// Used is the shard's part in the tree's usage. It is too low unless Counted is set.
	Used    project.Usage
	Counted bool
}

// Final is the state in which a clean stop left a shard.
type Final struct {
	Shard      ident.Shard
	Checkpoint config.Checkpoint
}
