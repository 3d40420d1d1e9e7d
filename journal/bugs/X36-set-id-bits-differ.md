# X36: two changes treat set-id bits otherwise than a local disk does (open)

**Found by** a tester of the mount, a model. A fixer, a model, repeated both beside tmpfs.

**How it shows.** A user outside a file's group writes to it from outside the mount's PID namespace, and its mode stays 2666. Root's `fallocate` or `copy_file_range` turns 6755 into 755 if the file has capabilities.

**Cause.** The mount cannot read an unseen caller's groups, and takes it for a member. A setgid bit that lets anybody run the file is cleared all the same.
In the second case, by reading, the kernel follows its removal of the capabilities with an empty SETATTR, which is also the request of `chown(-1, -1)`.

**Fixed where the call is seen.** An empty SETATTR changes nothing if its thread may keep the bits, and is in `fallocate` or `copy_file_range`.
The attempt below also found a third case. The mount read a writer's groups only if the last mode that it knew had the bit, so a stranger kept a bit that another mount had set since the open.
The mount now looks at the mode in the write's result, and clears the bit before it replies. That costs one more commit, for such a write alone. It was not timed.

**What failed.** A fixer, a model, had the mount take every unseen writer for a stranger. The marked test passed, and a member of a secondary group then lost the bit, which a disk keeps. It was undone.

**Why the rest is open.** The WRITE of a member and that of a stranger are equal: each has the user, the primary group, and a flag for the lack of CAP_FSETID (`fuse_direct_io` in `fs/fuse/file.c`).
An unseen `fallocate` likewise sends the very SETATTR of `chown(-1, -1)`. There the mount clears the bits, which leaves no privilege behind.

**Test.** `mount.TestAFileWithCapabilitiesLosesItsSetIDBitsAsOnADisk` and `TestAWriteByAStrangerClearsASetGIDBitThatAnotherMountHasSet` fail without the fixes. `TestAnUnseenWriteByAMemberKeepsTheSetGIDBit` failed with the attempt.
`TestAnUnseenWriteByAStrangerClearsTheSetGIDBit` is marked as expected to fail.

## A fourth case, open

A tester of the fixes, a model, found that `fchown(-1, -1)` of a set-id file succeeds for a user who does not own it, and removes its capabilities. A disk gives EPERM, and keeps them.
By reading, `fuse_setattr` in `fs/fuse/dir.c` drops the change of mode that would have needed the owner. Where it sees the call, the mount could refuse both requests. There was no time to try that.
`TestAStrangersEmptyChownOfASetIDFileIsRefused` is marked as expected to fail.
