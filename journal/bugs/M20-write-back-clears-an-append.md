# A write-back saved zeros over an append while the kernel's size stood still

**Found by** the reproduction of [M2](M2-late-reply-discards-stores.md), which a model ran again on very busy processors.

**How it showed.** One file of 66 had 8 zeros in place of an acknowledged record. One worker appended, and another stored through a mapping and touched the file.

**Cause.** M2's fix keeps the kernel's size still until a reply has landed, and answered a fill after 50 ms even so, in the belief that a size which is too small loses nothing. But the kernel clears what the last page has past its size at each write-back (`iomap_writeback_handle_eof` in `fs/iomap/buffered-io.c`). Once the size was raised, the next write-back saved those zeros. Staged, that happened in 3 runs of 3.

**Fix.** Pages that were filled under the write lease while the size was too small are dropped before it is raised. And such a fill now waits for as long as the kernel's ctime shows that the reply is still on its way, up to 2 s.

**What failed first.** Only short fills waited, so the store was still lost after a long append. The drop alone lost a store past the kernel's size, by a job that had seen the new bytes in the page. A plain wait of 2 s took the longest call of a crowd of writers from 7 s to 9.5, since the inode's lock may pass to a write that waits for that very page.

**A second fix.** A store past the old end was still lost if the reply took over 2 s, or if it had landed and the proof of that took over 50 ms. The second case failed a test once on crowded processors. Now the fill waits until the caller has run, for up to 8 s (`makeRoom`). At first a fill skipped that wait if the kernel had just refused a size, and the new test failed in its first crowded run. A caller that is in a sleep which signals end has left the kernel's part, and that proves the landing without the inode's lock. The proof gets 2 s unless the mount has written to the file in the last 3 s: only a write can hold that lock while it waits for the page.

The kernel's ctime cannot serve as the proof, since a racing `stat` can bring it first.

[M22](M22-first-store-saves-zeros.md) was a case that the first fix missed.

**A third fix.** Those waits end, and the store was then lost with no error. With real processes, one worker appended, and a job on another stored into each new record without `stat`, beside a starved loop of `pwrite` and `futimens`. Of 687 stores, 5 were lost though `fsync` succeeded. There are three parts.

- Each such loss ends in a write-back that stops inside a page, short of the bytes that the page was filled with. The mount now counts that as a lost write-back, so `msync`, `fsync` and `close` give EIO. With only this, the load had no silent loss and 8 errors in 467 stores. Another, which stored only before the old end, had 9 needless errors in 585.
- A reply whose size the kernel already has waits for no page. So it has landed once its caller has run, and the fill needs no other proof. Both loads then had no loss and no error, in 392 and 413 stores. Each figure is from one run of 15 s.
- A fill that may store is refused while a reply may lower the size into its bytes (`admitStores` in `frontend/mount/changes.go`). No write-back tells of a page that is discarded whole.

At first only whole pages were refused. The new test then failed in 26 runs of 30, with zeros in place of the appended bytes, and so did the code from before this fix. A lapse had raised the size while the truncation waited for the last page, so the write-back of that cleared page was not cut short.

**What remains** is an error, and no silent loss. A store gets SIGBUS beside its own mount's truncation. A later `msync` gets EIO if the late caller is unseen, or has had no processor for 8 s. The mount cannot see the page, so it gives that error even if every store lay before the old end.

**Test.** `mount.TestAWriteBackBesideALateChmodClearsNoAppend`, `TestAReplyThatIsSecondsLateDiscardsNoStore`, `TestAnUnseenReplyThatIsSecondsLateLosesNoStoreSilently` and `TestALateReplyToATruncationLosesNoStoreSilently`. The last two were seen to fail without the third fix. `TestAnUnseenReplyThatIsSecondsLateDiscardsNoStore` shows what remains, and runs on request.

**Cost.** A fault can wait for a late `chmod`, `futimens` or `link` on its mount. One that is refused first holds the truncation up for about 1.5 s.

**By default** what remains cannot happen, since [writable shared mappings are refused](../mappings.md). It needs `--writable-mappings`, which its test gives.

**One mapper at a time** would end what remains, and was not built. It would refuse every other worker's change while a file is mapped for stores, so a rare error would become a certain one, and two workers could no longer share SQLite's WAL or LMDB.
