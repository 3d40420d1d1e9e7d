# F206: one `copy_file_range` stops at 8 MiB, so Java's usual copy is cut off

**Found by** a tester, a model.

**How it showed.** JDK 21's `in.transferTo(0, in.size(), out)` copied 8 MiB of 20, with no error.

**Cause.** A request made one chain, and left its caller to ask again. The manual page allows that, but a local disk copies all.

**Fix.** The request goes on, chain after chain. A refusal after some bytes gives their count, as on a disk, and a fault fails the call. To answer EOPNOTSUPP would have had the kernel copy all, but with a commit for each 64 KiB.

A successor must know how far the copy has come. Each chain after the first leaves alone the receipt of the last piece that was made, and uses the other seven. So the furthest made receipt is always the end, and the shared memory keeps its layout.
A slowed user is charged after each piece, and a long copy's buffer does not count against the requests that may be read.

The kernel holds the target's lock for the whole call, and takes no new mode meanwhile. So in our first version, another worker's `chmod` made each `stat` on the copying mount wait for the copy's end, 5 s in one run.
The request now answers EOPNOTSUPP in that case, and the kernel copies all again in small pieces.

**Cost.** Other changes of the target on the same mount wait for the call, where ext4 lets them in between pieces. `cp` of 96 MiB within a mount made 213 MiB/s (98 to 226), against 153 (132 to 223), in five alternating runs on a machine too busy to tell them apart.
If a mount goes back to 0.6.0 in the middle of a copy, that release answers with at most 8 MiB, and its caller copies the rest again.

**Tests.** `mount.TestWhatProgramsInferHoldsOnAMount`, `TestALongCopyOutlivesCrashesAtAnyMoment`, `TestALongCopyHoldsUpNoStatAfterAnotherWorkersChmod` and `TestASuccessorCopiesNoPieceAgain`.
