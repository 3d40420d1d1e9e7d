# An append by io_uring during a cut landed after 16 MiB of zeros

**Found by** the tester of the fixes for data and mappings, a model.

**How it showed.** The only writer of a log appended with `RWF_APPEND` in a cut. It left a hole, which no release did, or failed with EFBIG.

**Cause.** The kernel took the offset from the size that the lapse had raised, and the mount could not see the flag.

**Fix.** A write at exactly that size is an append. The headroom is now 4,093 bytes over 16 MiB, so that no program chooses the offset by chance. A successor does not know that size, so the hole remains possible if the serving process crashes in the same cut.

**Test.** `mount.TestAnUnseenAppendInACutLandsAtTheEnd`.

**Cost.** None.
