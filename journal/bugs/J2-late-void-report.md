# A late report of a void segment dropped committed records

**Found by** the review of 0.2.0, by a model.

**How it showed.** In a staged run, a takeover found a segment without a start record on two of its replicas, and was cut off before it could say so. A later takeover built on that segment, the old report then arrived, and the planner dropped the segment with an acknowledged record in it.

**Cause.** Void was taken to be for ever. But once a segment's owner has restarted, its sealed replicas copy the start record from each other, and a later takeover finds it in two zones.

**Fix.** A report names its takeover, and counts only while that is the shard's newest. It covers only an unbroken run of segments just before that one. Reading the fix showed a second way: the reporting takeover itself could hear a late answer, and build on a segment that it had called void. It now ignores such answers.

**Test.** `journal.TestALateVoidReportDropsNoSegmentThatATakeoverHasBuiltOn` and `TestATakeoverBuildsOnNoSegmentThatItHasCalledVoid`. Each loses the record without its rule.

**Cost.** One field more in a node's report.

**What failed, or was passed over.** Reporting only once the takeover has decided lets the list of segments grow while takeovers keep failing.
