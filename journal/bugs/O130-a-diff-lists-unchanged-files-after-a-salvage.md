# O130: after a salvage, `snapshot diff` lists a file that has only got a link

**Found by** a tester, a model, on real processes.

**How it showed.** After a salvage, a file got a second name between two new snapshots. The diff listed its first name as modified.

**Cause.** A salvage raises the version of the bytes that each inode shows. The next change of the inode stored the raised version, and the diff took that for a write.

**Fix.** A row keeps the version of its last write, and only what is shown is raised.

**Cost.** By the code, one copy of the inode for such a change.

**Test.** `fsck.TestOnlyAWriteCountsAsOneAcrossASalvage` checks the stored version after a link, and was seen to fail without the fix. The tester's case passes.
