# M33: a pause of a whole worker killed a job that had read nothing old

**Found by** a tester, a model.

**How it showed.** A job and both processes of its mount were stopped for 5 s, as in a paused virtual machine. Another worker appended to a file that the job had mapped. The job was woken 3 s after its mount, and got SIGBUS at a byte that had never changed, in 3 of 3 runs. With 0.4.0 it read on.

The developer, a model, found a second way. A file had been mapped and closed, and was changed during a pause of 12 s. The next job that opened and mapped it got SIGBUS.

**Cause.** Both came from narrowing [U3](U3-dead-mount-keeps-pages.md). The mount cannot tell whether a page was read during the pause, so it failed the file's handles for any newer version. And a new handle counted among those, though its own open had made the late drop.

**Fix.** The mount notes which pages it has given the kernel, and the sum of their hashes (`frontend/mount/pagedigest.go`). After a late drop of a file with a newer version, it reads those pages again, and fails the handles only if one differs. A handle is no suspect until its open has dropped any old pages.

The zeros past the old end are not compared, or nearly every append would count as a change. In its place, `stat` and `read` drop late pages before they tell a job of a larger size.

| passed over | why |
| --- | --- |
| Spare any file that has grown | It may have been rewritten too. |
| Keep the position of the last overwrite in the inode | It needs a stored field, and still fails a job for a write to a page that the job never had. |
| Fetch the pages from the kernel at the late drop | The old bytes would stay readable for that much longer. |

A job still gets SIGBUS if a page that its kernel had did change, whether or not it read that page. That is U3.

**Cost.** Each fill is hashed, which took 28 to 30 µs for 128 KiB on a busy machine (`BenchmarkDigestOfAFill`). The note takes about a bit for each page. After a pause, faults wait until the pages have been compared: the first took 35 ms for a file of 100 MiB, in one run on a local cluster.

**Tests.** `mount.TestAMappingOutlastsAPauseIfItsPagesHaveNotChanged` and `TestAFileThatWasClosedThroughAPauseCanBeMapped`, both seen to fail without the fix. `TestAMappingThatHasShownOldBytesFailsAtItsOtherPagesToo` and `TestADigestNoticesExactlyTheChangesOfItsPages` guard the other direction.
