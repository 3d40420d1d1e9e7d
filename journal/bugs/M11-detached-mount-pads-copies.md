# After `umount -l` and a failover, copies were padded with zeros

**Found by** the tester of real programs, a model.

**How it showed.** Copies of files that nobody changed had up to 217,503 zeros too many.

**Cause.** A lapse raises the size by a notification, but only a call on the mount's own file lowers it. That went by the mount's folder, and its failure counted as success.

**Fix.** Root's mount makes another mount of itself, from its device and in no tree, for as long as each call takes (`fusedev/root.go`). A user's mount looks for a bind mount. With none, it fails a fill that reaches whole pages past the end, so a copy is right or gives EIO.

**What failed first.** A search of `mountinfo` finds nothing after `umount -l`. A clone that is held would keep the file system alive, and the keeper would have to pass it on.

**Test.** `mount.TestADetachedMountLowersItsSizes`, `mount.TestAMountThatCannotReachItselfPadsNoCopy`. The second leaves the rule out; no mount without root was run.

**Cost.** Three system calls more for each call of a detached mount's own.

**A second fix.** A mount without root that has been detached cannot take an inode's lock either, so it allowed a reply 100 ms to land. If the caller of a `chmod` or `link` woke later than that while another mount appended, a store was lost as in [M2](M2-late-reply-discards-stores.md). Keeping a descriptor of its root would give it a way in, but would make every plain `umount` fail. It now watches the caller's thread, as [M20](M20-write-back-clears-an-append.md) describes, and what remains is part of that bug: a caller that it cannot see still gets 100 ms. The test is `mount.TestALateReplyDiscardsNoStoreOnADetachedMountWithoutRoot`.
