# A write-back saved zeros over an append while the kernel's size stood still

**Found by** the reproduction of [M2](M2-late-reply-discards-stores.md), which a model ran again on very busy processors.

**How it showed.** One file of 66 had 8 zeros in place of an acknowledged record. One worker appended, and another stored through a mapping and touched the file.

**Cause.** M2's fix keeps the kernel's size still until a reply has landed, and answered a fill after 50 ms even so, in the belief that a size which is too small loses nothing. But the kernel clears what the last page has past its size at each write-back (`iomap_writeback_handle_eof` in `fs/iomap/buffered-io.c`). Once the size was raised, the next write-back saved those zeros. Staged, that happened in 3 runs of 3.

**Fix.** Pages that were filled under the write lease while the size was too small are dropped before it is raised. And such a fill now waits for as long as the kernel's ctime shows that the reply is still on its way, up to 2 s.

**What failed first.** Only short fills waited, so the store was still lost after a long append. The drop alone lost a store past the kernel's size, by a job that had seen the new bytes in the page. A plain wait of 2 s took the longest call of a crowd of writers from 7 s to 9.5, since the inode's lock may pass to a write that waits for that very page.

**A second fix.** A store past the old end was still lost if the reply took over 2 s, or if it had landed and the proof of that took over 50 ms. The second case failed a test once on crowded processors. Now the fill waits until the caller has run, for up to 8 s (`makeRoom`). At first a fill skipped that wait if the kernel had just refused a size, and the new test failed in its first crowded run. A caller that is in a sleep which signals end has left the kernel's part, and that proves the landing without the inode's lock. The proof gets 2 s unless the mount has written to the file in the last 3 s: only a write can hold that lock while it waits for the page.

The kernel's ctime cannot serve as the proof, since a racing `stat` can bring it first.

**What remains.** Such a store is still lost if the caller gets no processor for 8 s, or for 2 to 4 s if the mount cannot see it. So it is beside a truncation, which may need the page to land, and beside the mount's own writes if the caller goes on running. The job must have learnt of the new bytes by other means than `stat`, which waits. [M22](M22-first-store-saves-zeros.md) was a case that the first fix missed.

**Test.** `mount.TestAWriteBackBesideALateChmodClearsNoAppend`, `mount.TestAReplyThatIsSecondsLateDiscardsNoStore`. `mount.TestAnUnseenReplyThatIsSecondsLateDiscardsNoStore` shows what remains, and is marked as expected to fail.

**Cost.** A fault can wait for a late `chmod`, `futimens` or `link` on its mount.

**By default** what remains cannot happen, since [writable shared mappings are refused](../mappings.md). It needs `--writable-mappings`, which its test gives.
