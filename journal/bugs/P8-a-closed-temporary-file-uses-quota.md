# P8: a closed temporary file uses quota for a few minutes

**Open.**

**Found by** a tester of projects, a model.

**How it showed.** A job wrote files whose names it had removed, and closed them. The project was then empty, and a write gave EDQUOT.

**Cause.** The growth of a file with no name is charged, since a job could otherwise write without limit. The charge ends with the inode's row. A close sends no message, so the row stays until two minutes after a client last said that it had the file open.

**Why it is open.** The writer must tell the shard of its last close, which takes a new message. The kernel reports that close only after it has returned, so the next write could still overtake it. A shard that believed the message would also let any holder of the file keep bytes that no quota counts. An earlier purge is no fix, since another worker may have the file open and not have said so yet.

**Test.** `shard.TestAClosedTemporaryFileFreesItsQuota` is marked as expected to fail.
