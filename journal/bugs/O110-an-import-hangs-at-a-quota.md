# O110: an import that met a quota hung for good

**Found by** a tester of imports, a model.

**How it showed.** An import of 53 MiB into a project with a quota of 40 MiB named two files, and then did nothing for two minutes. So did one that met a quota of files.
An import that did end took six seconds longer than its work.

**Cause.** A change that is refused with EDQUOT waits for its client's refunds, and then tries again. It kept its turn in the send window meanwhile, although both of those need a turn too.
While an import gives way, the window may have only one. Apart from that, `Client.Close` cut off a refund that was under way, and then waited until that could no longer happen. The project stayed charged.

**Fix.** A change gives up its turn with its ticket. `Close` first gives refunds up to a second. An import of 60 MiB against the same quota then ended in under 0.4 s.

**Tests.** `transfer.TestAnImportThatGivesWayEndsAtAQuota` and `transfer.TestAnUnfinishedFileIsRefundedAlthoughItsClientEndsAtOnce`, both seen to fail without the fix.
