# Q15: a file stays in a project after its last name there is removed

**Found by** a tester, a model, on real processes. It is open, and is also in 0.4.0.

**How it shows.** A library's texture had a hard link in a folder that became a project. After that link's removal the project still counted the file, its quota refused writes, and a link within the library gave EXDEV. A vendor who had the file's handle read and overwrote it.

**Cause.** `Txn.Tag` puts the inode into the project, and no removal of a name takes it out.

**What is left to try.** Neither has been built, for lack of time.

- The inode could count its names in the project, and leave at zero. An adoption may meet a name twice or not at all, so the count must err upwards. Each node's table of members (`shard/members.go`) also assumes that no inode leaves a living project, and would need leases.
- `shoal project create` could refuse a folder whose files have names outside. The manual allows those today, and a link that is made during the adoption would slip through.

**Test.** `mount.TestAFileLeavesAProjectWithItsLastNameThere` is marked.
