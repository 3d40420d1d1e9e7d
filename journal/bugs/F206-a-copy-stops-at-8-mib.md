# F206: one `copy_file_range` stops at 8 MiB, so Java's usual copy is cut off

**Found by** a tester, a model.

**How it showed.** JDK 21's `in.transferTo(0, in.size(), out)` copied 8 MiB of 20, with no error.

**Cause.** A request made one chain, and left its caller to ask again. The manual page allows that, but a local disk copies all.

**Fix.** A copy that does not fit in one chain is answered with EOPNOTSUPP, before anything is written. The kernel then copies all, in writes of 64 KiB, and releases the target's lock after each, as on ext4.
`cp`, `mv` and `install` are known to ask again, so they keep their chains. If the mount does not recognise one, it is only slower. A copy that fits is finished in its request, also after a broken chain or a crash.

**What failed.** A tester, a model, broke the first two versions.

| Version | Why it went |
| --- | --- |
| One request goes on, chain after chain (3a0ed9b1) | The kernel holds the target's lock until the reply. A `mv` of the target queued for it with its folders' locks, and stopped `ls` and every rename between folders for the whole copy. The mount hears of no such waiter. After another worker's `chmod`, each `stat` waited too. Many such copies passed `--max-memory`, and a remount to 0.6.0 made pieces twice. |
| That request gives way to the kernel after a `chmod` (68b5bcc2) | The kernel begins again, so pieces landed twice, over another worker's writes. |

To go by a length beyond the file's end would have spared every program that loops, but one that asks for "all" once is just the kind that was cut off.

**Cost.** A program other than those three copies over 8 MiB with a commit for each 64 KiB. Python copied 48 MiB at 42 MiB/s (25 to 44), against 132 (94 to 149). `cp` made 278 (207 to 367), against 214 (109 to 295).
Those are medians and ranges of five alternating runs, with three nodes on four cores of a busy machine. On a distant link the loss is far larger, since each commit is a round trip. [No safe way to win it back](../winning-back.md#copies) was found.

**Tests.** `mount.TestWhatProgramsInferHoldsOnAMount`, `TestALongCopyOutlivesCrashesAtAnyMoment`, `TestALongCopyHoldsUpNeitherAStatNorARename` and `TestASuccessorCopiesNoPieceAgain`.
