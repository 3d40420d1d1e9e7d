# After another worker's truncation, an `open` kept the old size

**Found by** the tester of the clients, a model.

**How it showed.** One worker wrote a log and closed it, and another emptied it. For 200 ms after the first had opened it again, its kernel had the old size. A lock from `SEEK_END` lay at the old end, so two workers held the same one. An append under `ulimit -f` got SIGXFSZ, and `FIONREAD` and the offset after an append were wrong. It took no fault and no race. Release 0.2.0 does not have it.

**Cause.** Nothing looks whether the reply to a closed file's last write has landed. Until that is known no reply may lower the size, so the look-up's and the permission check's were voided. The open waited for the landing, and then only raised the size. The next watch lowered it. By reading, a truncation between the permission check and the open had the same end.

**Fix.** An open waits until a size that may be too large has been lowered, as `fstat` does (`lowerKernel` in `frontend/mount/sizes.go`).

**Test.** `mount.TestAnOpenAfterAnotherMountsTruncationHasTheNewSize`, seen to fail without the fix. The finder's script passes.

**Cost.** One more call of the mount's own in such an open. If the file has been mapped here, the open also waits for a lease on its pages.
