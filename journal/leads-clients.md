# Leads in the mount and the Go client

These came from the documents, from notes, and from testers, who were models.

| lead | outcome |
| --- | --- |
| X11: a frame was once missing from a listing on 0.3.0 | Not repeated. Three mounts made, renamed and replaced 5,030 frames in one folder through 14 kills, pauses and cuts. Each of 9,856 listings had every frame that was finished before it began, once. Reading the cache of listings and the shared pages showed no fault. A frame that is renamed during a listing may be missed under both names, as POSIX allows. |
| X12: a rename once gave EISDIR where its twin on a local disk gave ENOTEMPTY | Not repeated, and explained only by reading. A file's rename onto a folder above it has both errors. The kernel gives ENOTEMPTY if it has that folder above the file, and otherwise EISDIR, as it may just after another mount's move. POSIX allows either, and nothing is changed. |
| [X5](bugs/X5-a-stopping-mount-unmounts-the-next.md), [X6](bugs/X6-an-asynchronous-write-is-appended.md) and [X21](bugs/X21-a-mapping-loses-its-flock.md) | Reproduced, and fixed. |
| [X9](bugs/X9-another-worker-publishes-lost-writes.md), [X23](bugs/X23-a-long-append-lands-in-part.md), [X24](bugs/X24-an-overtaken-unseen-write-gets-eintr.md), [X33](bugs/X33-df-gets-old-attributes.md), [X70](bugs/X70-a-mount-that-cannot-reach-itself.md) and [Y9](bugs/Y9-access-calls-an-immutable-file-writable.md) | Reproduced, and listed. |
| A cut of 2 s lost unsaved writes | Fixed with [F2](bugs/F2-a-detour-outlasts-a-write-lease.md). The tester's script passes. |
| `FS.Close` gave a waiting write EINTR | Reproduced, and fixed as [F18](bugs/F18-a-closed-client-gives-eintr.md). |
| [X36](bugs/X36-set-id-bits-differ.md) | Reproduced, and fixed for calls that the mount can see. |
| X22: a mapping shows zeros when its mount truncates a file that another makes grow | Not repeated. A job watched its mapping through 781 such races on real mounts, and saw no zero once the append had returned. Nor did one show in 40 rounds in which the reply to the truncation was 0.4 or 1.6 s late. The SIGBUS beside a late reply was not tried apart from the tests of M20. |
| X45 to X48, X60, X61, Y18 | They have [a page of their own](leads-mappings.md). |
| With `--save-on-close`, a file's mtime can be later than that of a file which was made after its write returned | A tester saw it in 20 of 20 tries. The owner sets the time when it saves the write. It is settled once `close` has returned. |
| A hung cache disk slows a mount after `shoal remount` under a small `--max-memory`; `fstat` once kept a link count of 1; `FS.Rename` with a small cache after a salvage | Not tried. |
| The Go client's `RemoveAll` takes ESTALE for success. | No wrong answer was found. After a simulated salvage it removed each of six names whose inodes were lost. Otherwise ESTALE means that a folder on the way has been removed, and `os.RemoveAll` succeeds then too. |
| The Go client's `WriteFile` does not ask, as `Close` does, whether a salvage has come. | Not repeated. The client's network was paused at 14 instants of a call, across a salvage. Each call gave EIO or left the right bytes. A salvage after the last reply is like one just after the call. |
