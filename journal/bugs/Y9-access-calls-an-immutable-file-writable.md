# Y9: `access` calls an immutable file, or one in a snapshot, writable (open in part)

**Found by** a reviewer of the documents, a model.

**How it shows.** `test -w` succeeds, and the open then fails with EPERM or EROFS.

**Cause.** With `default_permissions`, the kernel answers `access` from the mode, and a FUSE reply cannot mark an inode as immutable.

**Fix, in part.** A name in a mutable folder is looked up at each use. If the caller asks about writing, the mount drops the attributes and refuses the request that follows, as it does for [a squashed root](S15-access-misleads-a-squashed-root.md) (`frontend/mount/accesscalls.go`). That takes the caller's stack, and so a mount of root's.

**What remains.** Inside an immutable folder or a snapshot the kernel keeps names and attributes, and sends no request at all. Nor does it look up a busy folder.

**What failed.** We built the rest for immutable trees, by giving their attributes no timeout. `access` was then right. But a failed look-up six folders deep took 173 to 193 µs where it takes 4 to 7, in three alternate runs on a busy machine. Such look-ups are what immutable trees are for, and the documented use of them through a freeze would end too.

To hide the write bits would falsify `stat` and every copy, and would not stop root. Without `default_permissions`, the kernel could keep no name. Those two were only reasoned.

**Cost.** Each request for an immutable inode's name or attributes reads one file in `/proc`. That was not timed.

**Tests.** `mount.TestAccessCallsNothingImmutableInAMutableFolderWritable`, seen to fail without the fix. `TestAccessCallsNoFileInAnImmutableFolderWritable` is expected to fail.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. The `open` is refused, and the fix that was built made failed look-ups over twenty times slower.
