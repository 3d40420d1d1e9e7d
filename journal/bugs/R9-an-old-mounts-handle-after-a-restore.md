# On a mount of 0.3.0, a handle from before a restore opened another file

**Found by** a tester, a model.

**How it showed.** Of 40 handles of files that were made after the backup, 17 gave another file's bytes in the restored tree.

**Cause.** Each shard went on from its checkpoint's position, so inode numbers were used again. Only the generation told them apart, and 0.3.0 always gives zero.

**Fix.** A restore skips 2^34 positions and a random part, as a salvage does. The claim holds the number, so that all attempts agree.

**Cost.** New files of a restored tree have inode numbers of over 32 bits at once.

**Tests.** `restore.TestARestoredTreeUsesNoNumberOfALaterFile`, seen to fail without the fix.
