# A lost lock gave other jobs a size of 64 TiB, EIO and SIGBUS

**Found by** the tester of the mount, who tried to break the fix of L1, a model.

**How it showed.** While a job that had lost its lock lived on, a new reader on its worker got a wrong `SEEK_END`, and could neither map the file nor use `sendfile`. No release had this.

**Cause.** Every fill and every lowering of the size needed the write lease, which the fenced descriptor ruled out.

**Fix.** While no descriptor that could store has asked for a page, fills beside a fenced one go under a read lease, and any write-back is refused. If fills are refused, the size is lowered without a lease. Once the old holder has mapped the file, other jobs' mappings there still fail until it closes, since they would share its pages. Since [F219](F219-a-lost-lock-reads-through-the-page-cache.md) they also fail while the lock's own descriptor can read.

**Test.** `mount.TestALostLockLetsNoDescriptorChangeTheFile`.

**Cost.** A fenced job that first stores to a page which another has filled shows those bytes to mappings on its own worker, until the next drop.
