package shard

import "github.com/shoal-fs/shoal/internal/base/rule"

// The safety rules that an owner keeps.
var (
	RuleCommitFirst         = rule.Declare("a change is acknowledged only once it is committed")
	RuleHidden              = rule.Declare("readers get the old value while a change is pending")
	RuleNoGrant             = rule.Declare("no lease is granted while a change is pending")
	RuleCheckLease          = rule.Declare("an owner checks its lease after reading and before replying")
	RuleHold                = rule.Declare("an intent holds back reads and changes")
	RuleWanted              = rule.Declare("a change is logged only before its deadline")
	RuleOverdue             = rule.Declare("a read waits for a change that has been hidden for a lease term")
	RuleTrimFlushed         = rule.Declare("the log is trimmed only as far as it has been flushed")
	RuleCloseWaits          = rule.Declare("a write lease is closed only once its holder has released it or lapsed")
	RuleSilenceAfresh       = rule.Declare("a new owner counts its clients' silence afresh")
	RuleBreakOnlySilent     = rule.Declare("a lock is broken only once its holder no longer relies on it")
	RuleCheckCloses         = rule.Declare("a lock that lingers is reported only after its holder has caught up with its closes")
	RuleSweepOldEpoch       = rule.Declare("an owner sweeps only strays from epochs below its own")
	RuleSweepSparesSalvaged = rule.Declare("a sweep deletes no object from before a salvage")
	RuleFlushResolves       = rule.Declare("a flush waits for the outcome of each transaction that the shard has voted on")
)
