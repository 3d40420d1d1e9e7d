# Q28: `fsck` faults a file that is passing to another project

**Found by** a tester, a model, on real processes. It came with the fix of [Q15](Q15-a-file-stays-in-a-project.md).

**How it showed.** For 3 s after a shared file had left one project, `fsck` said that the other did not count it, and exited with 1.

**Cause.** The check did not know that the other project's claim was due.

**Fix.** The audit of a shard takes such a file for one of its heir's.

**Cost.** None.

**Test.** `shard.TestFsckFindsNoFaultInAFileThatIsPassingToAnotherProject`, seen to fail without the fix.
