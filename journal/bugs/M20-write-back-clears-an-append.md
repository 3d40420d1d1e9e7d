# A write-back saved zeros over an append while the kernel's size stood still

**Found by** the reproduction of [M2](M2-late-reply-discards-stores.md), which a model ran again on very busy processors.

**How it showed.** One file of 66 had 8 zeros in place of an acknowledged record. One worker appended, and another stored through a mapping and touched the file.

**Cause.** M2's fix keeps the kernel's size still until a reply has landed, and answered a fill after 50 ms even so, in the belief that a size which is too small loses nothing. But the kernel clears what the last page has past its size at each write-back (`iomap_writeback_handle_eof` in `fs/iomap/buffered-io.c`). Once the size was raised, the next write-back saved those zeros. Staged, that happened in 3 runs of 3.

**Fix.** Pages that were filled under the write lease while the size was too small are dropped before it is raised. And such a fill now waits for as long as the kernel's ctime shows that the reply is still on its way, up to 2 s.

**What failed first.** Only short fills waited, so the store was still lost after a long append. The drop alone lost a store past the kernel's size, by a job that had seen the new bytes in the page. A plain wait of 2 s took the longest call of a crowd of writers from 7 s to 9.5, since the inode's lock may pass to a write that waits for that very page.

**What remains.** Such a store past the old end is still lost if the reply takes over 2 s, or 50 ms for that of a truncation, which may need the page to land. So it is if the reply had landed before the fill came, and the proof of that takes over 50 ms. The job must have learnt of the new bytes by other means than `stat`, which waits. No byte that a `write` has confirmed is lost.

**Test.** `mount.TestAWriteBackBesideALateChmodClearsNoAppend`. `mount.TestAReplyThatIsSecondsLateDiscardsNoStore` shows what remains, and is marked as expected to fail.

**Cost.** A fault can wait for a late `chmod`, `futimens` or `link` on its mount.
