# P8: a closed temporary file uses quota for a few minutes

**Found by** a tester of projects, a model.

**How it showed.** A job wrote files whose names it had removed, and closed them. The project was then empty, and a write gave EDQUOT.

**Cause.** The growth of a file with no name is charged, since a job could otherwise write without limit. The charge ended with the inode's row. A close sends no message, so the row stays until two minutes after a client last said that it had the file open.

**Fix.** A client that has made such a file grow tells the shard of its last close, which ends the charge. A change that gets EDQUOT waits for those messages, and is tried again if there was one.
A file that is kept for a silent worker stops counting too, where it had counted for a day.

We had feared that a client could lie, and keep bytes that no quota counts. It could already, by writing a file before removing it. An earlier purge would be no fix, since another worker may have the file open and not have said so yet.

**Test.** `shard.TestAClosedTemporaryFileFreesItsQuota`.
