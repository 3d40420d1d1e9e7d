# A47: a test forbids an EINTR that the kernel can force

**Found by** CI, in which `TestAppendsOfEveryKindStayWhole` failed once.

**How it showed.** Two mounts raced appends by AIO with `RWF_APPEND`, and one got EINTR. A longer loop gave 5 in 27,200 on 0.4.0, and 4 in 17,600 on the newer code. So about one run in 25 failed on a busy machine. No record was lost or torn.

**Cause.** In those calls `io_submit` returned before the result was there, in as little as 21 µs. So the call was asynchronous, and the mount could not see its flag. We infer that the rival's append had raised the kernel's size after the offset was chosen, since the kernel waits only for a write that extends the file. An unseen append at an old end is refused, as [the POSIX page](../../docs/reference/posix.md) says.

**Fix.** The product is unchanged, since the request equals a plain write at that offset. The test repeats such a call, and fails if more than 3 of its 200 are refused. That is looser than none. A mount that never sees the flag of AIO still fails it.

[A48](A48-an-append-without-the-lock-overwrites.md) later confirmed that such an append lets go of the inode's lock. To raise the size only under that lock would prevent the refusal, and was passed over by reasoning.
The lock's holder may be waiting for the very change that is being announced, so the wait needs a limit, and a starved mount would refuse as before.

**Cost.** None.
