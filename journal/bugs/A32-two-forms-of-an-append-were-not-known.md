# Two more forms of `RWF_APPEND` overwrote other workers' appends

**Found by** the tester of the mount, a model.

**How it showed.** Two workers appended 500 lines each, and about 45% were lost. One program used `IORING_OP_WRITEV_FIXED`, of Linux 6.15. The other called `pwritev2` from a static 64-bit program, on a stack below 4 GiB.

**Cause.** The mount's reading of the rings ([A13](A13-unseen-flags.md)) did not know that operation. And `/proc` does not say which numbering a call has, so one whose stack and code lie low was taken for a 32-bit program's.

**Fix.** That operation counts as a vectored write. A call with the number of `pwritev2` is always a 64-bit one, since the 32-bit call of that number touches no file.

**What remains,** as part of A13 and [A14](A14-unseen-split-calls.md): such a program's other reads and writes count as unseen, `io_submit` too. Some of their numbers are those of 32-bit calls that do reach the mount.

**Test.** `mount.TestAnAppendByFlagFromAVectorOfRegisteredBuffersOverwritesNothing` and `thread.TestAnAppendByFlagIsSeenOnALowStack`, seen to fail without the fix. The finder's script keeps all 1,000 lines in both forms.

**Cost.** None.
