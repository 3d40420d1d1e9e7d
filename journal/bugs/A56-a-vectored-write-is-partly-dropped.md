# A56: a vectored write was partly dropped, and a whole append was reported short

**Found by** a tester, a model, on real processes, while trying the fix of [A54](A54-a-write-is-taken-for-a-piece.md).

**How it showed.** In two ways, each with no fault.

- A thread submitted an AIO write without `O_DIRECT`, and then made a `pwritev` of 1024 parts that began with the same bytes. Its next `pwritev` of that length, a little further on, was confirmed and partly dropped. 0.4.0 has that too.
- A process made itself undumpable during an appending `writev`, on a mount without `CAP_SYS_PTRACE`. All of it landed, but the call returned the length of its first piece. That came with A54's fix.

**Cause.** We had assumed that only a request with `O_DIRECT` is asynchronous. So the AIO request passed for a first piece, and its record outlived the call. A later request was matched to a record by thread, range and length alone, and never if its thread could not be seen.

**Fix.** A request is a first piece only if its thread waits for it, whatever its flags. The mount also keeps the bytes that it has written ahead (`hasPiece` in `frontend/mount/ahead.go`).

- A piece of a plain write is only answered if its thread is in a call of the same file, offset and length, and it has those bytes or the same buffers. Otherwise it is written, which at worst repeats it. A new write of the thread at that offset ends the record.
- A piece of an append cannot be written twice. It is answered if it has those bytes, unless its thread is seen in another kind of call. It is also answered if the call still has the same buffers, which another thread must then have changed.

At first a plain piece had to have the same bytes. A tester, a model, found that a write then tore if another thread changed its buffer, since the piece was written again after another worker's write. `TestAWriteIsOneStepThoughItsBufferChanges` shows that.

The bytes do not survive a crash of the serving process. A successor goes by the call alone: its file, offset and length, or for an append its length.

**Cost.** Each split write of up to 1 MiB takes one copy, one comparison, and one more look at `/proc` and at the kernel's queue. That was reasoned, and not timed.

**Tests.** `mount.TestAnAsynchronousWriteWithoutODirectIsNoFirstPieceEither`, `TestAWriteIsNoPieceOfACallThatWasCutShort` and `TestAnAppendLandsOnceThoughItsCallGoesOutOfSight` were seen to fail without the fix.
