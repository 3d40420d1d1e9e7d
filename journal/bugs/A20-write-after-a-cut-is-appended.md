# Long after a cut, a write at an offset was taken for an append

**Found by** the tester who tried to break the fix of [A19](A19-cut-kills-make.md), a model. No release had this.

**How it showed.** A job filled a file with `copy_file_range` after a cut of 4 s. From one offset on, the tiles went to the end of the file: 103 of 4,200.

**Cause.** The fix of [A17](A17-unseen-append-in-a-cut.md) takes an unseen write at exactly the raised size for an append, and never forgot that size. A19 gave it to every file that is open `O_WRONLY` and also read.

**Fix.** The mount forgets it once the kernel's size is lowered and the inode's lock has passed. The coincidence is still possible during the lapse and for a moment after it, where the request cannot be told from an append ([A13](A13-unseen-flags.md)).

**What failed first.** Forgetting it at the last close, which was too late.

**Test.** `mount.TestAnUnseenWriteLongAfterACutLandsAtItsOffset`.

**Cost.** One call on the mount's own file after each lapse.
