# A holder that had lost its lock still changed mode, times and extended attributes

**Found by** the tester of the clients, a model.

**How it showed.** After the loss `pwrite` and `ftruncate` gave EIO, but `fchmod`, `futimens` and `fsetxattr` through the same descriptor succeeded, under the rival's lock.

**Cause.** The kernel sends those requests with no handle, so the mount checked no descriptor's fence.

**Fix.** While any handle of a file is fenced, the mount looks at the caller's system call, and refuses those that go by a descriptor, or that it cannot see.

**Test.** `mount.TestALostLockLetsNoDescriptorChangeTheFile`, seen to fail without the fix.

**Cost.** Until the fenced descriptors are closed, a later job on that mount also gets EIO for these calls on that file, unless it makes them by path and the mount can see it.

**What a tester then found** (a model). `setxattrat`, `removexattrat` and `futimesat` can also go by a descriptor, and were missing from the list. `thread.TestCallsThatTakeEitherAPathOrADescriptorAreToldApart` covers the first two.

**Left.** The cost above is a known issue, and `mount.TestALostLockBindsNoLaterJob` is expected to fail. The call's number gives the descriptor, but `/proc` does not say which FUSE handle that is, and the kernel passes one only for a truncation (`fuse_setattr` gets `ATTR_FILE` from no other call). An error to an innocent job is the lesser harm.

**Passed over,** by reasoning. The mount could borrow the descriptor with `pidfd_getfd`, and learn its handle from an `ioctl`. But it can close its copy only after the reply, since a close may take the inode's lock.
The job's own close might then not be the last, and its `flock` would refuse a rival after that close had returned.
