# A holder that had lost its lock still wrote

**Found by** the review of the code, a model.

**How it showed.** After a rival had broken a job's lock, the job changed the file through a second descriptor, through a mapping, and after a remount.

**Cause.** Only descriptors that were opened or had written under the lock were fenced. The write lease was asked for through a new one, and a successor was told only of the lock's own.

**Fix.** A loss fences the changes of every descriptor that is open on the inode, and that is saved for a successor. No page is filled while a fenced descriptor could store to it, whoever took the lease.

**What failed first.** The first fix also failed their reads, which nothing calls for.

**Test.** `mount.TestALostLockLetsNoDescriptorChangeTheFile`.

**Cost.** Other jobs on that worker that have the file open get EIO for their writes too, since a mount cannot tell who relies on a lock.
