# X24: an unseen write gets EINTR when another worker changes the file's size (open)

**Found by** a reviewer of the documents, a model.

**How it shows.** A caller that the mount cannot see writes at what was the end of a file, just as another worker appends. It gets EINTR with no signal.

**Cause.** The request does not say whether the write is an append, and the two would land in different places.

**Why it is open.** Either guess can overwrite or misplace bytes. [The design](../old-ends.md) has the trials.

**Test.** `mount.TestAnUnseenAppendThatIsOvertakenSucceeds`, marked as expected to fail.

**The backing file** would tell the two apart, but [misplaced plain writes](A15-offset-after-a-racing-append.md#the-third-design-built-into-the-mount) when it was built for appends. Without it the requests are equal (`fuse_write_flags` in `fs/fuse/file.c`).
