# A file's first store saved zeros over an acknowledged append

**Found by** a tester of the clients, a model.

**How it showed.** One worker appended a record. On another, one thread called `fchmod` while a second made the file's first store, to a byte that had been there all along. Every call succeeded, and the record became zeros on all mounts: in 5 files of 40 on a busy processor, and 5 of 618 on an idle one. There was no fault.

**Cause.** The mount raises the kernel's size before a reply, so that the kernel finds nothing to clear. It left that out for a file that had never had a fill, and took the size for right from then on. But the first fill could come before the reply had landed. The kernel then cleared the dirty page from its old size on, and wrote that back. [M20](M20-write-back-clears-an-append.md)'s guard missed it, since it goes by the same belief.

The same mistake was in writes, which nobody had seen: a first store and a write-back before the reply to an extending write had landed saved zeros over that very write.

**Fix.** A reply that sets the size is always preceded by the raise, even if the file is not open, since it may be by the time that the reply lands. A write keeps the shortcut, but the first fill then counts the size as too small, and settles it (`noteUse` in `frontend/mount/changes.go`). The tester's load gave 0 of 714.

**What failed first.** The first test wrote the page back before the `chmod` had landed, and passed without the fix: the landing drops a page that is clean.

**Test.** `mount.TestTheFirstStoreBesideALateChmodClearsNoAppend`, `mount.TestTheFirstStoreBesideALateWriteClearsNoneOfIt`.

**Cost.** One notification more for a `chmod`, `link` or truncation of a file whose size the mount has not yet given the kernel, and a few calls of the mount's own at the first fault after an extending write. Neither was timed.
