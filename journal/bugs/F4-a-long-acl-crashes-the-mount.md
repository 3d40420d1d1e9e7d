# F4: any user's `mkdir` under a long ACL crashed the mount

**Found by** a tester, a model.

**How it showed.** Under a default ACL of 18 or more groups, `mkdir` made the serving process panic three times, and then gave EIO although the folder was made.

**Cause.** A receipt has 384 bytes for a change's result. That had gained both ACLs, which take up to 512 bytes by themselves.

**Fix.** A receipt leaves the ACLs out, and notes that it has. A successor that repeats such a call asks the owner for the inode. A larger receipt would have changed the shared memory, so that no running mount could be upgraded.
The other buffers of fixed size in the mount and the client were read. Each is checked by the compiler, or has a fallback or an error for a longer value.

**Cost.** One more read, for a call on an inode with an ACL that was made and not answered when its process died. The receipt's layout is the same.

**Test.** `fsclient.TestTheLargestResultFitsAReceipt` fills every field by reflection, and fails for a new one that has no bound. `TestARepeatedCreateReturnsTheLongestACLs` covers the successor.
