# A long append from another mount's mapping of the same file takes 3 s a MiB (open)

**Found by** a tester of the mount, a model, as one `pwrite` of 15 s. The fixer of the mount, a model, found its conditions.

**How it showed.** One machine had two mounts. An append of 5 MiB through one, from a mapping of the same file on the other, took 12 to 15 s. Its bytes all landed. A write at an offset, an append of 1 MiB, or one to another file took under 1 s.

**Cause.** A long append holds the write lease from piece to piece ([A2](A2-asynchronous-append-is-scrambled.md)). The fault for its next piece needs that lease recalled, and the mount gives it up only after 3 s of silence. The next piece takes it again. By reading, two workers that each append to the file that the other has mapped meet the same wait.

**Fix.** None was built. A call that has once given way could go on without the lease, which would leave one wait of 3 s. Every later piece could then be interleaved with other appends.

**Test.** `mount.TestALongAppendFromAnotherMountsMappingOfItsFileIsPrompt` is expected to fail.
