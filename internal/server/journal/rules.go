package journal

import "github.com/shoal-fs/shoal/internal/base/rule"

// The safety rules of this package. Each has a test that goes wrong without it, most in schedules_test.go.
var (
	RuleWaitOutPromises       = rule.Declare("a takeover waits out the old owner's lease")
	RuleSealAllButOne         = rule.Declare("a seal needs all replicas but one")
	RuleSealEverySegment      = rule.Declare("a takeover seals every unclosed earlier segment")
	RuleCopyUncertainTail     = rule.Declare("a takeover copies the records not known to be committed")
	RuleCopyUncertainStart    = rule.Declare("a takeover copies all of a segment whose start is not known to be committed")
	RuleStartComesLast        = rule.Declare("a segment counts only by its own start record, which follows the copied records")
	RuleStartOutlivesTrim     = rule.Declare("a start record is never trimmed from an unclosed segment")
	RuleRestartSeals          = rule.Declare("a restarted replica accepts nothing for the segments of an earlier boot")
	RuleRestartKeepsPromise   = rule.Declare("a restarted replica counts a promise from its boot")
	RuleRestartedNeverVouches = rule.Declare("a restarted replica without a receipt does not vouch for the end of the log")
	RuleDamagedNeverVouches   = rule.Declare("a replica whose last records are damaged does not vouch for the end of the log")
	RuleTwoLossesHideTheEnd   = rule.Declare("a log does not go on if two of its volumes are lost or may have lost records")
	RuleAskTheWitness         = rule.Declare("a log for whose end no replica has vouched must reach what the watermarks show as committed")
	RuleHearClients           = rule.Declare("a log that has skipped a position which a client saw committed waits for a salvage")
	RuleVoidIsFinal           = rule.Declare("a takeover builds on no segment that it has called void")
	RuleSkipUnvouched         = rule.Declare("a log for whose end no replica has vouched skips the positions that it may have lost")
	RuleCountReports          = rule.Declare("what a restarted replica may have committed includes its reports")
	RuleWholeHasAll           = rule.Declare("a replica vouches alone only once it has all that the other two may have committed")
	RuleOwnerEndsFirst        = rule.Declare("an owner ends its log before its own replica answers a seal")
	RuleOwnerHasAll           = rule.Declare("an owner's replica vouches alone only once it has all that the owner has issued")
	RuleReachReceipts         = rule.Declare("a restarted replica vouches only if its disk reaches its receipt")
	RuleReceiptsWitness       = rule.Declare("a log must reach what the receipts of two replicas show as acknowledged")
	RuleOwnerTellsItsLease    = rule.Declare("an owner's replica promises for as long as the owner's last lease runs")
	RuleHungIsAbsent          = rule.Declare("a replica whose disk hangs answers no heartbeat")
	RuleOverdraft             = rule.Declare("a full volume still takes the records that were admitted to it")
)
