# D25: `shoal immutable` freezes a job's hidden tree

**Found by** a tester, a model, by reading. The test below reproduced it.

**How it showed.** The command succeeded above the target of a running clone. It froze the half-made copy under its hidden name, in a folder from which that can be neither renamed nor removed.

**Cause.** Nothing checked for jobs.

**Fix.** The command first looks for hidden names, and refuses before it changes anything. A job may begin after that, so the owner also refuses to freeze a folder that has the target of an unfinished job. The job's row is on that folder's shard, so one record decides. The command then stops part-way, and can be repeated.

**Cost.** From the code: root too now lists the tree twice. The owner reads its shard's jobs for each folder that it freezes, if it has any.

**Test.** `trees.TestAJobsHiddenTreeIsNotMadeImmutable`.
