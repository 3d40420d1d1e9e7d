# F218: with `--page-cache`, `read` gives old bytes on a paused mount, and EIO after it

**Found by** a tester, a model.

**How it showed.** Both processes of a mount were stopped, and another worker overwrote a file. A `pread` 2 s later gave the old bytes. After the pause, each read through a descriptor that had been open failed with EIO.

**Cause.** The kernel served a cached read inside the file's size without asking the mount. Afterwards the mount barred every open descriptor, since any might have mapped old pages.

**Fix.** A mount with that flag asks for `FUSE_AUTO_INVAL_DATA`. Files' attributes have no timeout, so each read now asks first, and waits in a pause. A barred descriptor still gets pages for a call that is seen to be a read.
The kernel agrees to that only when the tree is mounted, so `shoal remount` does not bring it.

**Cost.** Each cached read takes one request, as a direct one does. That was not timed. The kernel now drops pages by itself when the mtime changes, which we feared could deadlock with a fill. In 20 s of reads, `sendfile`, truncations and writes from two mounts, no call took over 0.2 s, before or after.

**What remains.** `sendfile` and mappings still ask nothing, which is [U3](U3-dead-mount-keeps-pages.md). An unseen read through a barred descriptor still fails.

**Test.** `mount.TestACachedReadIsFreshDuringAndAfterAFreeze`.
