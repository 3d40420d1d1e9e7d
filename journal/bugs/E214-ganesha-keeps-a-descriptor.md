# E214, E215 and E216: Ganesha keeps a descriptor of each file that it has synced

**Open** while another NFS client has the file open.

**Found by** two testers, both models, with Ganesha 4.3 and the packaged settings.

**How it showed.** After a workstation had written, synced and closed a file:

- a watcher never heard `close` (a part of E204);
- a script gave ETXTBSY on every worker (E214);
- a user emptied the file, though an ACL that it had got since allowed only reading (E215);
- a lock that was lost later made every workstation's `chmod` and `truncate` fail with EIO (E216).

**Cause.** Ganesha opens a file for writing once more to serve COMMIT. By default it closes such descriptors only when it has used half of its limit. The mount counted each as a writer, and as a descriptor that was open at a lock's loss. It checked for an ACL only at an open.

**Fix.** The packaged settings have Ganesha close those descriptors each second. The mount also refuses Ganesha a write or a truncation of a file with an ACL, unless that descriptor has made the file, since a second is enough for E215.

We first designed a handle that counts as no writer until it writes. But it could not be told from a workstation's own open, which must stay fenced after a lost lock. So it would have left E216, and needed a state in each handle and its record.

**What is left.** A tester, a model, found that Ganesha closed nothing once its clients had 1,500 other files open. `Reaper_Work_Per_Lane` now has its highest value, which by the manual's figures allows some 30,000, and 1,500 was checked. It also keeps the descriptor of a file that another client has open. The handle that counts only once it writes would mend that, but was not built. `TestAScriptThatIsSavedBesideAnNFSReaderRunsOnTheFarm` is marked.

**Cost.** A file counts as open for a second or two after its workstation has closed it. A gateway needs the new settings. A workstation that is writing a file when it gets an ACL now has EACCES.

**Tests.** `packaging.TestAScriptThatIsSavedThroughGaneshaRunsOnTheFarm` and `TestGaneshaEmptiesNoFileThatHasGotAnACL`. The first stands for the kept descriptor. The watcher's `close` and E216 were checked only with the testers' own steps, and only Ganesha 4.3 was run.
