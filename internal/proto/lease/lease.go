// Package lease lets clients cache what a shard's owner told them until the owner revokes it.
//
// A lease on a key has no end of its own. It counts only within the holder's term on the shard, and only while the
// holder's short lease on that shard runs. A term lasts as long as the holder has missed no revocation, and survives
// handoffs. Holders do not listen: each keeps long polls at two nodes and at those that it uses, and renews with one heartbeat per node.
package lease

import "github.com/shoal-fs/shoal/internal/base/rule"

// The safety rules of read leases.
var (
	RuleRevoke               = rule.Declare("changes revoke leases")
	RuleNoGrantWhileRecalled = rule.Declare("a key is not leased while its recall is open")
	RuleVoidInFlight         = rule.Declare("a revocation voids grants in flight")
	RuleLapseEndsTerm        = rule.Declare("a missed revocation ends the holder's term")
	RuleWithinOwnerLease     = rule.Declare("a client's lease never outlasts the owner's")
	RuleQuietHandoff         = rule.Declare("a handoff waits for unconfirmed revocations")
	RuleExportEndsRenewals   = rule.Declare("an owner that has handed off renews no client")
	RuleCarryExpiries        = rule.Declare("a handoff carries lease expiries")
	RuleForwarderVouches     = rule.Declare("a courier vouches only for holders that have confirmed")
	RuleRepeatWaits          = rule.Declare("a repeated revocation waits for the first to end")
)
