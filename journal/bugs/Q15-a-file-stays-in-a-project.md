# Q15: a file stays in a project after its last name there is removed

**Found by** a tester, a model, on real processes. It is also in 0.4.0, and is fixed from level 5 on.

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

At first a file had no list if it had joined at level 4, came from a repair, had over 1,024 names, or had doubted eight look-ups in a row. Each of those, and a salvage or a restore, now marks its shard.
The root's shard then searches the tree's entries for the names of such a shard's files, and a file accepts the result if its names have stood still (`shard/relist.go`). Too many names become a count, which is exact once no adoption runs.
A tester then showed that half of a rename leaves a wrong list, so that a file could also leave too soon. A repair therefore ends with a search for the files of all projects, which takes such a file back in.
Nodes forget their tables of members at level 5, and keep such files out of them until the search is over.

| Option for those | Verdict |
| --- | --- |
| Adopt each project again | It never meets a file whose inner names have all gone. |
| Search when a name is removed | The vendor would keep the file during each search. |
| Leave it to `fsck --repair` | Nobody runs that after an upgrade. |
| Let each shard search for its own files | Every shard would read all the tree's entries. |
| One search for all shards | Chosen, and the only one built. |

**What is left.** No tree serves at level 4 any more. A file that joined a project there has no list, so it stays until the search that follows the raising is over. So it does between a salvage and its repair.
The search waits for adoptions, and a file whose names never rest waits for a later one. To hold its names would stall jobs for as long as a search takes. A file in `lost+found` stays in its project, so that it can be moved back.

**Cost.** From the code: 9 bytes in the inode for each listed name, and a question to the file's owner for each request of a vendor for such a file. An adoption takes a local look-up for each file that was ever renamed, and a second call for its batch.
A vendor's open descriptor gives ESTALE once the file has left.
A marked shard reads its inodes once. Its files that were ever renamed or linked cost a reading of its own entries, and those with names on other shards one of all entries for each 65,536 of them. This was not timed on a large tree.

**Tests.** `mount.TestAFileLeavesAProjectWithItsLastNameThere`, and those in `shard/stakes_test.go`. Of them, the four of the search were seen to fail without it.
