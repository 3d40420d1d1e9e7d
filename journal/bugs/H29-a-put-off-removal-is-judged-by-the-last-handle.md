# H29: a removal that Samba has put off is judged by the last handle

**Found by** a tester, a model, who tried to break the fix of [H22](H22-samba-removes-a-links-target.md). It is open for a handle that asks for all rights, and for a stream of a file that is viewed through a link.

**How it shows.** One client has a texture open by its own name, and another removes a link to it with `smbclient`. The first one's close removes the texture. That loss is older than H22's fix.
The reverse is new with that fix: a removal by the texture's own name succeeds, but is never made if the last to close came through a link. And a client could not remove or rename a file that it was itself viewing through a link.

**Cause.** Samba notes a removal in its own database, and makes it at the file's last close. The mount sees only how that last handle came to the file.

| option | outcome |
| --- | --- |
| `follow symlinks = no` | By `smbd/dir.c` of 4.25, it hides links from the listings of all but POSIX clients, so a copy would silently lack them. |
| `wide links = yes`, with a mount that refuses links which lead outside | Reasoned. The mount does not know where a share begins, so a mistake would expose files. |
| Tell Samba that a file behind a link is read-only | By `smbd/open.c`, the same answer would refuse every write through a link. |
| Refuse at the last close if any handle has come through a link | It ends the loss, but confirms more removals that are not made. It is kept for the handles that the next row misses. |
| **Refuse the open that asks for the right to delete** | Built. |

**Fix.** A trace of Samba 4.25.4 showed that just such an open looks its file up twice, and lists the extended attributes before it reads any (`open_streams_for_delete`). The mount fails that listing if Samba has come through a link, so the client is refused before anything is noted.
The same sign by the file's own name says that a later removal is meant, whichever handle closes last (`mount/sambaopens.go`).
Our first version went by the listing alone. It lost the target, since the last close also lists streams, after one look-up.

**What is left.** Samba takes that step only for the `DELETE` bit itself. In the trace, `MAXIMUM_ALLOWED` and `GENERIC_ALL` made the calls of an ordinary open. A change through such a handle is refused as it is made, unless the file has also been opened for removal by its own name.
In that case the target changes. The mount used to refuse that too if the link's handle made the call, so this corner is new. We took it in exchange for the ordinary cases.

Another tester, a model, found two removals that Samba 4.25 confirms and the mount does not make. No fix was tried for either.

- A viewer has a file open by its name, a second client opens and closes a link to it, and a third removes it by its name with `MAXIMUM_ALLOWED`. The file stays, and the viewer's close is denied. This is new with the fix, since the mark `openedThroughLink` lasts until the last close. By our reasoning it cannot end with the link's handle, which may itself have asked for the removal.
- A client views a file through a link, and removes one of its streams by the file's own name. Every call succeeds, and the stream stays. This is older than the fix, but 0.4.0 removes the stream. The likely cause, which was not traced, is that `checkMeantStream` cannot tell which of the client's handles asks, and answers EBUSY.

**Cost.** An open through a link that asks for the right to delete is refused, even if it would only have read. Each open by Samba visits the mount's list of threads, and reads descriptors in `/proc` if a link or a removal is involved. This was reasoned, and not timed.

**Tests.** `packaging.TestSambaRemovesALinkAndNotItsTarget`, `TestSambaSparesALinksTargetThatIsAlsoOpenByItsName` and `TestSambaRenamesAndRemovesAFileThatIsViewedThroughALink` failed without the fix on 4.25.4, from the backports of Debian 13. CI's 4.17 does not have that part of the bug.
`TestSambaStillListsReadsAndWritesThroughALink` looks for false refusals. So did 400 random sequences of two clients, with files, folders, streams and crashes of the mount, which all passed.
`TestSambaSparesALinksTargetThatAnotherClientMayRemove` and `TestSambaRemovesAFileAfterALookThroughALink` are marked from Samba 4.22 on.
`TestSambaRemovesAStreamOfAFileThatIsViewedThroughALink` is always marked, since the stream stays with 4.17 too.
