# A read into a mapping with only PROT_WRITE gives EFAULT

**Found by** a tester, a model, through generic/800 of xfstests. Release 0.5.0 does the same.

**How it shows.** With `--writable-mappings`, the buffer of a `read` is a shared mapping of a file in the tree, and lacks `PROT_READ`. The call gives EFAULT, even when the bytes have landed.

**Cause.** The mount stores such a read's bytes through the caller's mapping itself ([M1](M1-read-into-a-mapping.md)), and reads them back to see that no drop has lost them. `process_vm_readv` refuses a mapping without `PROT_READ`, and the mount failed the call.

**Fix.** It then reads them back through `/proc/ID/mem`, which passes over the protection. To skip the check would have brought M1 back for these mappings. A kernel that is booted with `proc_mem.force_override` set against that still gives EFAULT.

**Test.** `mount.TestAReadIntoAWriteOnlyMappingSucceeds`.
