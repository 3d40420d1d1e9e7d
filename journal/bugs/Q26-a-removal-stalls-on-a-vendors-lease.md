# Q26: removing a shared file that a vendor has written stalls and gives a false EIO

**Found by** a tester of Q15's fix, a model, on real processes. **It is open,** and came with that fix.

**How it showed.** The removal of a hard-linked file's last name in a project took 3 s while a vendor had it open and written. The vendor's `close` then gave EIO. No byte was lost in the tester's runs, also with `--save-on-close`. It takes a file on another shard than its folder.

**Cause.** A trace shows that the vendor's `stat` of the file waits for the removal's intent throughout. We infer that the removal meanwhile waits for that mount's write lease, until it is broken.

**Fix.** None has been tried. We kept Q15's fix, since without it the vendor can still change the file.

**Cost.** None.

**Test.** `mount.TestAVendorClosesASavedFileThatHasLeftItsProject`, which is marked.
