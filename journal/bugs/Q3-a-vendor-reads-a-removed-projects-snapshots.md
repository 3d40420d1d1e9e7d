# Q3: a vendor still reads a removed project in its snapshots

**Found by** a tester, a model.

**How it showed.** A vendor's job stood in a snapshot while its project was removed. It went on to list folders and read bytes that its mount had never seen.

**Cause.** Live calls asked whether the project had ended. Methods whose handlers do the check only compared the projects' numbers.

**Fix.** The transport admits such a method only if the project's top is still in the project, by the same function that live calls use.

**Cost.** A node asks the top's owner once in 2 s for each vendor, as it does for live calls. A vendor's reads of snapshots now wait while that shard fails over.

**Test.** `shard.TestAVendorLosesTheSnapshotsOfARemovedProject`.
