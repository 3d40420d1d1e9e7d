# A write by io_uring was taken for an append that had ended

**Found by** the tester of the clients, a model, by reading. No release had this.

**How it showed.** A program appended by flag through io_uring, and then wrote from the same buffer at 1 MiB, through a registered file or another ring. That write landed at the end of the file, every time.

**Cause.** [A13](A13-unseen-flags.md)'s fix. An entry stays in its ring after its call, and its buffer had the new bytes. Only a plain entry with the request's offset speaks against it, and the mount left out those of registered files, and of rings with no append.

**Fix.** It counts both. A registered file cannot be seen, so it may be this one.

**What remains,** as part of A13. A plain write is still appended in this way if its own entry is gone, or names a registered file and no offset, or if it is an `O_DIRECT` write by AIO whose thread runs on. An append counts as a write at the kernel's end if some entry for a registered file has that very offset.

**Test.** `mount.TestAWriteThroughIOUringIsNotTakenForAFinishedAppend`, seen to fail without the fix.

**Cost.** None.
