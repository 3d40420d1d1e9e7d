# I15: shares of an export that ran together split hard links, left partial files or failed

**Found by** a tester, a model.

**How it showed.** All shares succeeded, and a file's names were two files, or a `.shoal-partial-` file stayed. Where a folder and a file had traded places, a share failed.

**Cause.** A local rename has no condition, so a share could link to a copy that another had replaced. The error of a partial file's unlink was dropped. EISDIR and ENOTDIR were not taken for another share's change.

**Fix.** A share that has changed a linked file looks at all its names again, and links them to the first name's file until they agree. A partial file is removed as any other is, and a failure is reported. Those two errors lead to another look. [The design](../transfer-rules.md#hard-links-in-shares) says why no single share owns such a file.

**Tests.** `transfer.TestAShareFollowsAnotherThatReplacesALinkedFile`, `TestAShareFollowsAnotherThatReplacesAFileWithAFolder` and `TestAPartialFileThatMustStayIsReported`.

**Cost.** A share makes two more lookups for each name of a linked file that it changes.
