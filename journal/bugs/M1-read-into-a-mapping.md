# A `read` into a shared mapping lost its bytes

**Found by** the review of the code, a model.

**How it showed.** 22 outputs of 30 lacked bytes that `read` and `msync` had confirmed, while another worker read them. A failover or a remount did the same.

**Cause.** The kernel pins the buffer before the request exists. If the pages are dropped meanwhile, the reply fills pages that are no longer the file's.

**Fix.** While any file has had a write lease for mappings, the mount finds the caller's buffers in `/proc`, writes those that lie in shared mappings of the tree with `process_vm_writev`, and reads each page back until it shows (`pinned.go`). It writes into another process, so it keeps these rules:

- It writes only before the reply, and one thread's replies take turns. So the caller cannot have left its call.
- The caller is in a plain read of this inode that the request fits, and the request is that thread's newest.
- It never uses `/proc/ID/mem`, which would force the write. A buffer that has gone gives EFAULT.
- Its own page faults end when the caller gives up.

Unseen reads remain ([U1](U1-unseen-read-into-a-mapping.md)).

**What failed first.** No order of drops can help, since the kernel drops pages itself at each `mmap`. Refusing a read whose buffer cannot be found failed 5 plain reads of 6. A write lease that a long append had taken before the file was mapped did not count, and a tester lost bytes that way in 5 rounds of 5. Before the mount's own faults could end, 17 killed jobs of 32 stayed through a cut.

**Test.** `mount.TestAReadIntoAMappingKeepsItsBytes`, `mount.TestAReadIntoAMappingKeepsItsBytesBesideAnAppend`.

**Cost.** Beside a writable mapping a 4 KiB read took 431 µs in place of 61 while the mount read the caller's whole map. From Linux 6.11 on it asks only for the shared writable mappings; that was not measured.
