# The Go client differed from package `os` in five calls

**Found by** the tester of the clients, a model.

**How it showed.** A user could link root's private file. `Symlink` stored a target with a NUL. `Seek` refused `SEEK_DATA`. `RemoveAll("link/")` gave ENOTDIR. An open folder that had been removed listed as empty.

**Cause.** On a mount the kernel makes these checks before a request exists, so the owner never had them, and nobody had written them for the Go client. The random comparison with a local disk trimmed the final slash before `RemoveAll`, and so hid one.

**Fix.** `Link` follows `fs.protected_hardlinks`. The owner refuses a NUL in a target. `Seek` finds holes. `RemoveAll` ignores a final slash, and the comparison no longer trims it. An empty listing asks whether its folder still has a name.

**Test.** `client.TestOnlyAFileThatAUserMayChangeCanBeLinked`, `TestRareCallsEndAsInPackageOS` and `TestAgreesWithTheLocalDisk`.

**Cost.** One `stat` for each listing that ends in an empty page.

**Left.** The finder's larger comparison also saw differences in which of two errors wins, in calls of no length, and in `RemoveAll` of a path that ends in a dot. Those were not reproduced or changed.
