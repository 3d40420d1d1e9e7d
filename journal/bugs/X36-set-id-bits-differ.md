# X36: some changes treat set-id bits otherwise than a local disk does (open)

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

## A stranger's `chown(-1, -1)`

A tester of the fixes, a model, found that it succeeds on a set-id file, and removes the file's capabilities. A disk gives EPERM, and keeps them.
`fuse_setattr` in `fs/fuse/dir.c` drops the change of mode that would have needed the owner.

**Fix.** The mount makes that check itself, both at the removal of the capabilities and at the SETATTR (`frontend/mount/setid.go`). That also stops a caller that has only `CAP_CHOWN`.
An unseen empty SETATTR is a `chown` if nobody has the file open for writing on that mount, so it is refused too.

The mount now asks whether a call is a `chown`, where it asked whether it was one of two others. So root's `fallocate` through io_uring keeps the bits too.

**Cost.** One look at the attributes for such a call. That was reasoned, and not timed.

**Tests.** `TestAnEmptyChownAgreesWithALocalDisk`, `TestCapabilitiesAndSetIDBitsAgreeWithALocalDisk` and `TestAFileWithCapabilitiesLosesItsSetIDBitsAsOnADisk` were seen to fail without the fix.

## Why no fix of the rest is exact

We logged the requests of callers outside the PID namespace on Linux 7.3. A disk treats the two calls of each row differently.

| One call | The other | Their requests |
| --- | --- | --- |
| A member's write | A stranger's | One WRITE, with the same ids and body |
| Root's `fallocate` | That of root without `CAP_FSETID` | Five, with the same ids and bodies |
| A stranger's `chown(-1, -1)`, up to its refusal | `removexattr` with `CAP_SETFCAP` | The same REMOVEXATTR |
| That `chown` beside a writer | A stranger's `fallocate`, up to its FALLOCATE | The same REMOVEXATTR and SETATTR |

The last two rows differ only by one GETXATTR before those, which any program may send.
`TestRootsUnseenFallocateKeepsTheSetIDBits` and `TestAnUnseenChownThatIsRefusedKeepsCapabilities` are marked as expected to fail.

A tester, a model, then found that the refusal also meets an unseen caller that has `CAP_FOWNER`, whom a disk lets through. A request does not carry that capability, so we tried no fix. `TestAnUnseenChownWithCapFownerSucceeds` is marked as expected to fail.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. Only refusing callers outside the mount's PID namespace would end most of it, and that was turned down.
