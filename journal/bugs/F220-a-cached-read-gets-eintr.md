# F220: a cached read gets EINTR with no signal, and ignores a handled one

Found by a tester, a model. **Not fixed,** and no fix was tried.

**How it shows.** With `--page-cache`, up to 1% of reads fail with EINTR while another job on the same mount saves the file in place. A read that waits in a cut does not give way to a handled SIGINT. The second is also so for immutable files and snapshots, on any mount.

**Cause.** The first is, by the code, that of M32: a fill past the end is refused, so that the kernel keeps no pages of zeros, and a cached read passes the error on. For the second, the kernel waits for a page in a sleep that only a fatal signal ends.

**Test.** `mount.TestACachedReadNeedsNoRepeatWhileItsFileIsSaved`, which runs on request.
