# F212: a long write lands more than it reports (also W103 and W127)

**Found by** testers, all models.

**How it showed.** A 32-bit program without large files wrote 8 MiB from 3 MiB below 2 GiB. The call returned 3 MiB, and all 8 landed, over another worker's bytes. Memory or a descriptor that was shared with a process other than a child could do the same, and a fault left 8 MiB in doubt (W103).

**Cause.** A request wrote the next seven ahead, and the kernel counts only the requests that it has sent. The mount kept a list of reasons for which they might not come, and that list could not be whole.

**Fix.** A `write` makes no chain any more. That deletes the looks at a caller's threads, children and mappings, and a stopping mount's wait. A split write of up to 1 MiB is still made whole at its first request, but not across that limit of 2 GiB.
A successor still takes in the chain that 0.6.0 has left in the middle of a write.

The mark by which a finalized mount shut out 0.5.0 is gone too, and 0.6.0 can take over at any level. So no finalizing leaves a mount without a successor (W127).

**Cost.** [F204](F204-an-empty-files-block-size.md) has it.

**Tests.** `mount.TestNoPieceOfALongWriteLandsBeforeItsRequest`, `TestASplitWriteLandsNothingPastTheLimitOfA32BitProgram` and `TestNoPieceIsMadeAgainAcrossAnUpgradeAndBack`. The last passed once on a busy machine with the taking in of a chain left out, so it does not prove that part.
