# The Go client differed from package `os` in five calls

**Found by** the tester of the clients, a model.

**How it showed.** A user could link root's private file. `Symlink` stored a target with a NUL. `Seek` refused `SEEK_DATA`. `RemoveAll("link/")` gave ENOTDIR. An open folder that had been removed listed as empty.

**Cause.** On a mount the kernel makes these checks before a request exists, so the owner never had them, and nobody had written them for the Go client. The random comparison with a local disk trimmed the final slash before `RemoveAll`, and so hid one.

**Fix.** `Link` follows `fs.protected_hardlinks`. The owner refuses a NUL in a target. `Seek` finds holes. `RemoveAll` ignores a final slash, and the comparison no longer trims it. An empty listing asks whether its folder still has a name.

**Test.** `client.TestOnlyAFileThatAUserMayChangeCanBeLinked`, `TestRareCallsEndAsInPackageOS` and `TestAgreesWithTheLocalDisk`.

**Cost.** One `stat` for each listing that ends in an empty page.

**The finder's smaller differences.** A `Read` or `WriteAt` of no length, and `Chtimes` with two zero times, now succeed as in `os`. `RemoveAll` of a path that ends in a dot gives EINVAL in both. Where a call has two faults, either error may win, as POSIX allows.
