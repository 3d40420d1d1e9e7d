# H29: a removal that Samba has put off is judged by the last handle

**Found by** a tester, a model, who tried to break the fix of [H22](H22-samba-removes-a-links-target.md). Another found what our first fix of it had broken.

**How it showed.** One client had a texture open by its own name, and another removed a link to it with `smbclient`. The first one's close removed the texture.
In reverse, a removal by the texture's own name succeeded, but was never made if the last to close had come through a link.

**Cause.** Samba notes a removal in its own database, and makes it at the file's last close. The mount sees only how that last handle came to the file.
In a trace of Samba 4.25.4, a request to remove and a query of attributes made the same two calls, `fstat` and `fgetxattr`. So the mount cannot learn which handle has asked.

| option | outcome |
| --- | --- |
| `follow symlinks = no` | By `smbd/dir.c` of 4.25, it hides links from the listings of all but POSIX clients, so a copy would silently lack them. |
| `wide links = yes`, with a mount that refuses links which lead outside | Reasoned. The mount does not know where a share begins, so a mistake would expose files. |
| Tell Samba that every file behind a link is read-only | By `smbd/open.c`, that would refuse every write through a link, and a copy would be read-only too. |
| Give the target a second name for Samba to use | Reasoned. It would be exact, but Linux's clients would read that name from the link. |
| Refuse at the last close if any handle has come through a link | It ends the loss, but confirms removals that are not made. |
| The same, unless the file was also opened for removal by its own name | Our first fix. A handle with all rights could still remove the target. A removal with all rights by the file's own name was dropped after any look through a link, and so was one of a stream. |
| **No handle through a link gets the right to remove** | Built. Every removal that Samba confirms is then meant, so the last close is not judged at all, and the marks that its processes shared are gone. |

**Fix.** Traces of Samba 4.25.4 showed a sign for each way to get that right (`mount/sambaopens.go`).

| the client asks for | the sign | the mount |
| --- | --- | --- |
| `DELETE` | Samba looks the file up twice, and lists its extended attributes before it reads any. | It fails the listing. |
| `MAXIMUM_ALLOWED`, as a user | Samba reads the DOS attributes twice before it opens the file. | It fails the open. |
| either that or `GENERIC_ALL` as root, or `GENERIC_ALL` as a user, who needs an execute bit for it | Only that the open is for reading and writing. | It fails the open. |
| `MAXIMUM_ALLOWED` on a file that the user may neither read nor write | Samba opens nothing. | It calls the file read-only, and refuses a rename. |
| all rights to a folder | None, but Samba opens the handle anew to see whether it may confirm a removal. | It fails that if the folder is empty, and refuses a rename. |

A stream is now kept only if Samba has just come to its file through a link, and not for a client's open. That is how 4.17 clears the streams of a link that it removes.

**Wrong guesses.** We first refused the look-up of a file that its user may not read. A listing follows links in the same way, and silently lacked that one.
The tests' clients also all had one GUID, so Samba gave them one process, and no test had tried two. Each now has its own.

**Cost.** An open through a link that asks for all rights is refused, even if it would only have read. Root cannot open a file for reading and writing through a link, and nobody can do so if it has an execute bit.
A workstation that has a folder open through a link cannot rename it. If the folder is empty, that workstation cannot remove it with all rights, or list it with `SMB2_REOPEN`.
An open by Samba no longer visits the mount's list of threads. None of this was timed.
A tester then found three ways round this fix, which are mended: [a hard link](H35-a-hard-link-onto-a-link-replaces-its-target.md), [a restart](H36-a-restart-lets-samba-remove-a-links-target.md) and [a chmod](H37-a-chmod-lets-samba-remove-a-links-target.md). Its false refusals are [H38](H38-samba-is-refused-beside-an-open-link.md).

**Tests.** `packaging.TestSambaSparesALinksTargetThatAnotherClientMayRemove` tries three kinds of rights, as root and as a user, on files of four modes and on a folder. Eleven of its 21 cases failed with the first fix.
So did `TestSambaRemovesAFileAfterALookThroughALink` and `TestSambaRemovesAStreamOfAFileThatIsViewedThroughALink`. `TestSambaRemovesALinkAndNotItsTarget`, `TestSambaSparesALinksTargetThatIsAlsoOpenByItsName` and `TestSambaRenamesAndRemovesAFileThatIsViewedThroughALink` failed before either fix.
`TestSambaStillListsReadsAndWritesThroughALink` looks for false refusals. All ran on 4.25.4, from the backports of Debian 13. CI's 4.17 has only the stream's part of the bug, so run them with each new release.
