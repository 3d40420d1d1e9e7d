# X36: two changes treat set-id bits otherwise than a local disk does (open)

**Found by** a tester of the mount, a model. A fixer, a model, repeated both beside tmpfs.

**How it shows.** A user outside a file's group writes to it from outside the mount's PID namespace, and its mode stays 2666. Root's `fallocate` or `copy_file_range` turns 6755 into 755 if the file has capabilities.

**Cause.** The mount cannot read an unseen caller's groups, and takes it for a member. A setgid bit that lets anybody run the file is cleared all the same.
In the second case, by reading, the kernel follows its removal of the capabilities with an empty SETATTR, which is also the request of `chown(-1, -1)`.

**Why it is open.** To take an unseen caller for a stranger would be wrong for the members of secondary groups. For the second case the mount could look at the thread's call, and change nothing unless that is a `chown`. That has not been tried.

**Test.** `mount.TestAnUnseenWriteByAStrangerClearsTheSetGIDBit`, marked as expected to fail. The second case has none.
