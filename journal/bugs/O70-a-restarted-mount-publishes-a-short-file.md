# O70: a restarted mount published a file whose writes a salvage had lost

**Found by** a tester of the fix of [O49](O49-fsync-succeeds-after-a-salvage.md), a model.

**How it showed.** A job wrote a file and kept it open. The mount was restarted, and a salvage lost the write. The job's rename succeeded, and replaced the good file. `RENAME_EXCHANGE` also succeeded if the short file was its second name.

**Cause.** A rename is checked only if it carries the version of its client's last write. The tester had found two ways to lose that version, and reading the code gave five more.

| The version was left out when | Now |
| --- | --- |
| The serving process had been replaced | Each version has a record in the ledger |
| The file was the second name of an exchange | A rename carries a list, with each file that either name may stand for |
| The successor had reached no node, and so took the level for 3 | The client does not ask for the level. An owner of 0.3.0 ignores the field |
| The client's cache lacked the name, as after a restart in the middle of the rename | A mount passes on what the kernel holds, and the Go client what it has opened for writing |
| The file had been renamed or linked once, as into a staging folder | The version stays. A renamed file is only the first to be forgotten |
| The file was still open, and 2,000 others had been written | An open file is not forgotten |
| A successor had repeated the write from its receipt | That write is noted like any other |

**Tests.** `mount.TestASuccessorPublishesNoFileWhoseWritesASalvageHasLost`, `mount.TestARenameThatOutlastsAServingProcessAndASalvageIsRefused`, `fsck.TestAShortFileIsRefusedAtEitherEndOfAnExchangeAndUnderALaterName` and `fsck.TestAnOpenFileIsRememberedHoweverManyOthersAreWritten`.
The repeated write, and the names that come from the Go client's open or from an unseen caller's look-up, have no test of their own.

**Cost.** No call gains a message. Each write updates one record in shared memory, and each close takes one more lock. The records of closed files take at most 128 KiB. Not measured.
A worker that has published a frame, which a salvage then cuts short, cannot rename that frame aside. It can remove it, replace it or write it again.

| Passed over | Why |
| --- | --- |
| Take the version from an open handle's record | That is the version at the open. The handle may have lost later writes while that one is kept, and closed files have no handle |
| Look the name up before each rename | A healthy rename would gain a round trip |

**What is left.** [O71](O71-a-forgotten-write-is-published.md).
