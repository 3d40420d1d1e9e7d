# A link or a punch left zeros over another worker's write

**Found by** the tester of the mount, a model.

**How it showed.** `cp` copied zeros that `read` did not show: 156 copies of 5,153 after a link, and 22 of 60 after a punch.

**Cause.** After either reply the kernel clears part of a page in place, and keeps that page. A fill could bring a later write first.

**Fix.** For a link, the size stands still until the reply has landed ([M2](M2-late-reply-discards-stores.md)). If the kernel's size was too large anyway, the pages are dropped before it is raised again. A punch holds the write lease until the inode's lock has passed on.

The reply to a CREATE that meets an existing file sets a size in the same way, under the folder's lock. Waiting for that lock without a limit could deadlock with `unlink`. So if the file is already open here, the mount sends the kernel back to look the name up, and otherwise drops the pages as for a link. That case was found by reading, and was not reproduced.

**What failed first.** With the punch's own write lease in the cached attributes, `SEEK_HOLE` would have called the whole file data. It now goes by whether the mount has pages.

**Test.** `mount.TestALateReplyToALinkClearsNoAppend`, `mount.TestALateReplyToAPunchClearsNoLaterWrite`, `mount.TestHolesShowAtOnceAfterAPunch`.

**Cost.** A punch takes two commits more.
