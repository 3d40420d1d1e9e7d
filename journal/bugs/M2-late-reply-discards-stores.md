# A `futimens` beside an append discarded stores, and saved zeros

**Found by** the review of the code, a model.

**How it showed.** 595 records were wrong in one run, with no fault.

**Cause.** The reply to SETATTR sets the kernel's size whenever its caller wakes. If the mount had raised the size by then, the kernel lowered it again and cleared the pages in between.

**Fix.** The size stands still until such a reply has landed. The proof is the inode's lock: the mount's own call gets it, or a later request that holds it arrives. An asynchronous write proves nothing about requests that the kernel sent after it, so proofs go by the requests' numbers.

**What failed first.** Waiting inside the raise hung a mount for good: the lock had passed to a write that waited for a fill, and the fill for the raise.

**Test.** `mount.TestALateReplyToAChmodDiscardsNoStore`, `mount.TestALateReplyRestoresNoOldSize`.

**Cost.** The other mount's append waits for the landing. It gives way to a fill that stays held, and a fault past the old end can then get SIGBUS.
