package shard

import "github.com/shoal-fs/shoal/internal/base/rule"

// The safety rules that an owner keeps, beside those of its commit pipeline.
var (
	RuleNoGrant             = rule.Declare("no lease is granted while a change is pending")
	RuleTrimFlushed         = rule.Declare("the log is trimmed only as far as it has been flushed")
	RuleCloseWaits          = rule.Declare("a write lease is closed only once its holder has released it or lapsed")
	RuleSilenceAfresh       = rule.Declare("a new owner counts its clients' silence afresh")
	RuleBreakOnlySilent     = rule.Declare("a lock is broken only once its holder no longer relies on it")
	RuleCheckCloses         = rule.Declare("a lock that lingers is reported only after its holder has caught up with its closes")
	RuleSweepOldEpoch       = rule.Declare("an owner sweeps only strays from epochs below its own")
	RuleSweepSparesSalvaged = rule.Declare("a sweep deletes no object from before a salvage")
	RuleFlushResolves       = rule.Declare("a flush waits for the outcome of each transaction that the shard has voted on")
)
