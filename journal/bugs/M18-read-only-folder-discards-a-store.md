# A late reply discarded a store once the mount's folder was read-only

**Found by** the second tester of the clients, a model, as a lead. A test then showed it.

**How it showed.** Jobs wrote through a bind mount, and the mount's own folder had been made read-only. [M2](M2-late-reply-discards-stores.md) was back: a store beside a slow `chmod` was lost.

**Cause.** The mount learns that a reply has landed from a `removexattr` of its own. That now failed with EROFS before it took the inode's lock, so the mount fell back on waiting 100 ms.

**Fix.** After such an error root's mount reaches its files through another mount of itself, as it does when detached. One without root cannot, which counts under [M11](M11-detached-mount-pads-copies.md).

**Test.** `mount.TestALateReplyDiscardsNoStoreBehindAReadOnlyFolder`.

**Cost.** None otherwise.
