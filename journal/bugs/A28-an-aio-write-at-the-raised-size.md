# Just after a restart, an AIO write at one offset was appended

**Found by** a model that read the fix of [M24](M24-frozen-server-leaves-a-logs-old-end.md). No release had this.

**How it showed.** A file was mapped and also open `O_WRONLY`. Just after a crash of the serving process, an AIO write at 16 MiB and 4,093 bytes landed at the end of the file, 3 times of 3.

**Cause.** An unseen write at exactly the raised size is taken for an append ([A17](A17-unseen-append-in-a-cut.md)), and a successor assumes that the keeper may have raised it. A plain AIO write was passed over as making no difference, and so counted as unseen.

**Fix.** It is no append if the caller's `io_submit` names that offset in this file.

**What remains,** as part of [A13](A13-unseen-flags.md) and as [A20](A20-write-after-a-cut-is-appended.md) says: the same coincidence for a call that cannot be seen.

**Test.** `mount.TestAnAIOWriteAtTheRaisedSizeLandsThere`, seen to fail without the fix. `TestAnUnseenWriteAtTheRaisedSizeLandsThere` is expected to fail.

**Cost.** None.
