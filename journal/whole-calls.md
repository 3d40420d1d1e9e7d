# Whole calls

## The problem
FUSE sends requests, and programs make calls. A request leaves out the call's flags, its whole length and its buffer, and the kernel goes on with
a call after the last reply. So appends by flag overwrote each other, vectored calls tore, a punch cleared later writes, and a read into a mapping was lost.

## What was chosen
1. **The mount reads the call from `/proc`** (`thread/transfer.go`). A thread that waits for a reply sleeps in its call, so that is stable. One that sent an
   asynchronous request has gone on, so a call counts only if the request fits it.
2. **What `/proc` cannot tell never fails a call.** A sidecar, a container without CAP_SYS_PTRACE and io_uring all hide it. They get what FUSE alone allows, which
   [posix.md](../docs/reference/posix.md#calls-that-a-mount-cannot-see) lists.
3. **A split write of up to 1 MiB is made whole at its first request**, from the caller's memory (`ahead.go`).
4. **A punch, or an append that cannot be made so, holds the write lease until its inode's lock has passed on** (`writes.go`). The mount learns that by asking for the same lock, with a
   `removexattr` that it then refuses. The lease keeps other mounts out, and needed no new message.
5. **No fill and no revocation waits without end for that lock.** Its holder may be waiting for a page, the page for another mount, and that mount for this revocation.

## Passed over
| option | why not |
| --- | --- |
| Hold the write lease through every split write | It was built first. A kill, a cut or a restart still came between the pieces. |
| Keep the first pieces, and write all with the last | A call that ends early would have been told of bytes that were never written. |
| Hold the lease for every write of an unseen caller | It would make their vectored writes whole, and every one of a sidecar's writes three commits. Only their appends pay that, and writes that look like one unaligned MiB. |
| Do without ASYNC_DIO | It orders the pieces and brings interrupts, but io_uring then repeats a short read from its start. An outside record had 1,792 violations. |

## Wrong guesses
- **A thread that runs for 200 µs after its request is asynchronous.** Interrupts and a virtual machine's pauses count as its time, so a plain append could lose its flag. The
  first judgment of a thread now takes 20 ms, and only later ones are quick. This came from reading, and was not seen.
- **Any write proves that the inode's lock has passed.** An asynchronous one may be handled long after it was sent.

## What remains
A crash of the serving process can tear a split read. A kill or a cut can come between the pieces of an append that holds the lease.
