# Q26: removing a shared file that a vendor has written stalls and gives a false EIO

**Found by** a tester of Q15's fix, a model, on real processes. It came with that fix.

**How it showed.** The removal of a hard-linked file's last name in a project took 3 s while a vendor had it open and written. The vendor's `close` then gave EIO, though no byte was lost. A rename of that name stalled too. It took a file on another shard than its folder.

**Cause.** We first blamed the write lease, but a dump of the mount's goroutines showed another cycle. A mount leases an open file's size before it confirms a revocation. The check of the vendor's project made that request wait for the intent, which was waiting for the confirmation.
The EIO had a cause of its own. The mount took ESTALE from that request to mean that a salvage had lost the file. Any later write by the studio brought it on too.

**Fix.** The requests that wait for no change are now admitted without waiting for one. They learn only what was true before the intent. After ESTALE, a project's mount asks the shard for its last salvage, and gives EIO only if that came after the descriptor's first change.

**Cost.** From the code: one more request for each `fsync` or `close` of a file that has left.

**Tests.** `shard.TestChangesOfASharedFilesNamesWaitForNoVendor` and `mount.TestAVendorClosesASavedFileThatHasLeftItsProject`. Each was seen to fail without its half of the fix.
