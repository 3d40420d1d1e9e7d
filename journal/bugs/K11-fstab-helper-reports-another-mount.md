# `mount.shoal` reported a mount that it had not made

**Found by** the tester of the clients, a model.

**How it showed.** With a writable mount on the folder, asking for a read-only one, or for another cluster, exited with 0 and changed nothing.

**Cause.** To make `mount -a` safe to repeat, the helper did nothing if the folder had any living mount of Shoal.

**Fix.** A mount's source now names its cluster and its credential. The helper does nothing only if those are what was asked for, and otherwise fails as `shoal mount` does.

**Test.** `mount.TestAMountIsKnownByItsCredential`.

**Cost.** The source was `shoal`. A script that looks for that must go by the type, `fuse.shoal`.

**Passed over.** An ioctl could ask the mount, but opening its root waits for the cluster, and `mount -a` would then hang in an outage.
