# A long append from another mount's mapping of the same file takes 3 s a MiB (open)

**Found by** a tester of the mount, a model, as one `pwrite` of 15 s. The fixer of the mount, a model, found its conditions.

**How it showed.** One machine had two mounts. An append of 5 MiB through one, from a mapping of the same file on the other, took 12 to 15 s. Its bytes all landed. A write at an offset, an append of 1 MiB, or one to another file took under 1 s.

**Cause.** A long append holds the write lease from piece to piece ([A2](A2-asynchronous-append-is-scrambled.md)). The fault for its next piece needs that lease recalled, and the mount gives it up only after 3 s of silence. The next piece takes it again. By reading, two workers that each append to the file that the other has mapped meet the same wait.

**Fix, for a call that the mount sees.** Once an append has lost the lease by its silence, its later pieces give the lease up after 50 ms of silence. So it waits for 3 s only once. That first wait is what keeps appends whole.

**Cost.** Such an append could already be interleaved, and now can be at more places. This is reasoned.

**Why the rest is open.** An unseen call's next piece is the same request as a new append, which must keep its 3 s.

**Test.** `mount.TestALongAppendFromAnotherMountsMappingOfItsFileIsPrompt` was the marked test, and passes. `TestALongUnseenAppendFromAnotherMountsMappingOfItsFileIsPrompt` is expected to fail.
