# Q15: a file stays in a project after its last name there is removed

**Found by** a tester, a model, on real processes. It is also in 0.4.0, and is fixed for files that join from level 5 on.

**How it shows.** A library's texture had a hard link in a folder that became a project. After that link's removal the project still counted the file, its quota refused writes, and a link within the library gave EXDEV. A vendor who had the file's handle read and overwrote it.

**Cause.** `Txn.Tag` puts the inode into the project, and no removal of a name takes it out.

**Fix.** A file that has several names when a project tags or claims it keeps a hash of each name there, and leaves with the last (`namespace/stakes.go`). Other projects' claims then fall due, and one whose names have all gone is passed over.

| Option | Verdict |
| --- | --- |
| Count the names | An adoption can meet a name twice, or never. A count that errs upwards keeps the bug for whatever moves meanwhile. |
| Refuse a folder whose files have names outside | The manual allows those. |
| List the names | Chosen, and the only one built. To meet a name twice changes nothing. |
| Lease each node's table of members | The vendor would keep the file for a term. Such a file is kept out of the table instead. |
| Pass the file to its heir in the removal's record | The heir's quota could refuse the removal. |

Two races had the same effect. An adoption tagged a file whose name had gone since the listing, so it now looks the name up again if the file's names have ever changed. And a link to the outside could land just after the tag, so it is now planned again.
The vendor may still save what it wrote under a lease, and give up its locks.

**What stays open.** A file that joined at level 4 has no list, and nothing in it says which of its names are inside. That would take a search of every shard while its names are held still, which has not been built.
Nor does a file get a list from a repair, or keep one past 1,024 entries. If its other names change during eight look-ups in a row, the adoption trusts the last.

**Cost.** From the code: 9 bytes in the inode for each listed name, and a question to the file's owner for each request of a vendor for such a file. An adoption takes a local look-up for each file that was ever renamed, and a second call for its batch.
A vendor's open descriptor gives ESTALE once the file has left.

**Tests.** `mount.TestAFileLeavesAProjectWithItsLastNameThere`, and those in `shard/stakes_test.go`. Of them, `TestAFileThatJoinedBeforeTheUpgradeLeavesToo` is marked.
