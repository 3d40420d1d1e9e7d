# H22: a newer Samba removes a symbolic link's target

**Found by** a model, when a test of H1 failed with Samba 4.25.

**How it showed.** `smbclient`'s `del latest` left the link, and removed the file that it leads to. A rename through such a handle moved that file. Samba 4.22 and 4.25 did so on ext4, and 4.17 did not.

A trace of Samba's calls then showed more. A rename onto a link replaced its target, as in an editor's save. If the target was missing, the rename took the link's name in the target's folder. And 4.17 removed the target's streams along with a link.

**Cause.** These releases put the target's path in the place of the link's, unless the client opens that with `FILE_OPEN_REPARSE_POINT` or `posix`. A rename's new name has no such flag.

| option | outcome |
| --- | --- |
| `wide links = yes` | By its source, Samba then never sees a link. But any user could reach the gateway's own files through one. |
| `follow symlinks = no` | By its source, it refuses all these calls. But it also hides links from listings, so a copy of a folder would silently lack them. |
| Another release | 4.17 has [H4](H4-samba-shows-an-old-time.md). The source of the coming 4.26 has the same lines. |
| **The mount notes how Samba came to each file** | Built. |

**Fix.** Just these releases still have the link open when they look its target up. The mount sees that, and refuses to remove, move or replace the file for as long as a descriptor that came this way is open (`mount/sambaroutes.go`). The notes are in the ledger, so they outlast a crash.
It does not remove the link in the file's place, since it cannot tell which of two handles a call is for.

**Cost.** Such a call gets "access denied". [H29](H29-a-put-off-removal-is-judged-by-the-last-handle.md)'s fix has since moved most of these refusals to the open. A mount that serves Samba lets the kernel keep no name, so each step of a path is a request. A name that the kernel had from before Samba's first look-up can go unseen until the kernel drops it.
Each thread's first look-up on any mount reads one link in `/proc`. Samba's look-up of a link's target reads all its descriptors. These are counts, and were not timed.

**Tests.** `packaging.TestSambaSparesTheTargetOfALinkThatItsClientChanges` and `TestSambasPathsAreRememberedThroughACrashOfItsMount`. Both failed without the fix on 4.17 and on 4.25. The first once accepted any refusal, and now names the answer of each release. `TestSambaRemovesALinkAndNotItsTarget` runs the first case with `smbclient`. Run them with each new release of Samba, since the open link is an accident of its source.
