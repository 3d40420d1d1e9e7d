# A54: a write was confirmed and never made, and an append gained bytes

**Found by** a tester, a model, on real processes. 0.4.0 has it too.

**How it showed.** In three ways, each with no error.

- A thread made a vectored write that the kernel split, and the serving process crashed. The thread's next AIO write or `sendfile` into that range was lost.
- A thread submitted a block by AIO, and then wrote that block and the next with `pwrite`. Its later AIO write to the second block was lost. That needs no fault.
- A linked io_uring append of 4 KiB ran beside the thread's `write` of 8 KiB of the same byte. It added 8 KiB.

**Cause.** A split write is [made whole at its first request](../whole-calls.md), and a record says which later requests only need an answer. That record could outlive its call, and then matched any write of the thread in its range whose call was not seen.
A crash just after the last reply left one. So did an asynchronous request that began with the same bytes as its thread's call, and was taken for the first piece.

**Fix.** Each step now needs evidence (`frontend/mount/ahead.go`).

- A request is a first piece only if it fills 256 pages or parts of the call's buffers. If it appends or has `O_DIRECT`, its thread must also be waiting for that very request.
- A later request is a piece only while its thread is seen in a synchronous write of that length.
- Before the last reply the record names that request, and then matches no other.

We passed over a checksum of each piece, since the kernel alone decides where the later ones are cut. To drop the design would let a kill or a crash tear such calls again.

That left a hole and made another, which [A56](A56-a-vectored-write-is-partly-dropped.md) closes.

**Cost.** A split append, or a split write with `O_DIRECT`, takes one more look at `/proc` and at the kernel's queue. That was reasoned, and not timed.

**Tests.** `mount.TestAWriteAfterACrashIsNoPieceOfAFinishedCall`, `TestAnAsynchronousWriteIsNoFirstPieceOfItsThreadsCall` and `TestALinkedAppendIsNoFirstPieceOfItsThreadsLastCall` were seen to fail without the fix.
