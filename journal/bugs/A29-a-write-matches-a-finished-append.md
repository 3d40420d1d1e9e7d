# A write by io_uring was taken for an append that had ended

**Found by** the tester of the clients, a model, by reading. No release had this.

**How it showed.** A program appended by flag through io_uring, and then wrote from the same buffer at 1 MiB, through a registered file or another ring. That write landed at the end of the file, every time.

**Cause.** [A13](A13-unseen-flags.md)'s fix. An entry stays in its ring after its call, and its buffer had the new bytes. Only a plain entry with the request's offset speaks against it, and the mount left out those of registered files, and of rings with no append.

**Fix.** It counts both. A registered file cannot be seen, so it may be this one.

**That made a bug.** A tester of the fix, a model, lost 78 of 160 appends: a finished write to another file had the same offset, and spoke against a real append. A plain entry now speaks only if its buffer has the request's bytes. A vectored one always does, since its vector may be gone. The last case of `mount.TestAnAppendByFlagThroughIOUringOverwritesNothing` fails without that.

**What remains,** as part of A13. A plain write is still appended in this way if its own entry is gone, or names a registered file and no offset, or if it is an `O_DIRECT` write by AIO whose thread runs on. An append counts as a write at the kernel's end if some entry has that very offset, and is vectored or has the same bytes.

**Test.** `mount.TestAWriteThroughIOUringIsNotTakenForAFinishedAppend`, seen to fail without the fix. `TestAWriteWithNoEntryOfItsOwnIsNotTakenForAFinishedAppend`, `TestADirectAIOWriteIsNotTakenForAFinishedAppend` and `TestAnAppendByFlagIsNotTakenForAFinishedWrite` are expected to fail.

**Cost.** None.
