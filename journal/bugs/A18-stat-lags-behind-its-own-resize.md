# `stat` gave an old size while its own mount made the file longer

**Found by** `shoal check hard-cases`, once, in a run that a model made for another purpose.

**How it showed.** One thread's truncation to 7 bytes was under way. Other clients had seen 7, and another thread on the same mount then got 3.

**Cause.** During a truncation or a `fallocate`, if it extends the file, Linux 7.3 puts no more than its own size into `stat`, whatever the mount answers. That was measured: a smaller size does get through. The mount left the raising of the kernel's size to the reply, which lands only when its caller wakes.

**Fix.** The size counts as too small until the mount has raised it, which it does before the reply if the file is open, and otherwise before it answers a `stat`. If another mount has made the file longer still, the size must stand until the reply has landed ([M2](M2-late-reply-discards-stores.md)), so `stat` waits for that. It does so after a `chmod` or `link` too if the file is open, since a job could otherwise see a size and then get SIGBUS below it. A caller that cannot be seen, or that may itself hold the inode's lock, waits for half a second at most. So an unseen `stat` could still be behind if the truncating thread gets no processor for that long just then.

**What failed first.** A tester then had workers truncate a file by name that nobody had open, and `stat` was stale once in 2,000 truncations. A round of lowering that the kernel refused had left the size unraised. Raising it after the round only made that rarer: if the file has shrunk again since the mount read it, the kernel's old size can lie between the two, and caps the answer. The mount now answers with the newer size then. After that, 37,000 truncations gave no stale size.

**Test.** `mount.TestStatBesideItsOwnMountsResizeIsNeverStale`, `mount.TestAMappingReachesWhatStatShowsBesideALateChmod`, `mount.TestAStatThatIsOvertakenShowsNoEarlierSize`.

**Cost.** One notification to the kernel for each such call on an open file; not measured.
