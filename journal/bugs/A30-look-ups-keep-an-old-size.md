# Look-ups of a file kept the kernel from lowering its size

**Found by** the fixer of the mount, a model, who followed a tester's lead of one wrong `FIONREAD` just after an open.

**How it showed.** Four jobs kept opening a file with `O_PATH` while another worker truncated it. After 31 of 476 truncations `FIONREAD` gave the old size, through a descriptor that was held or had just been opened. It took no fault. With `stat` or plain opens in their place it never did, since those wait for the size.

**Cause.** While the size is too large, each look-up has the kernel discard the replies that are on their way, and so also the one that is to lower it. The mount gave up after four tries, taking the refusals for those of its own truncation.

**Fix.** It gives up that early only while a change of its own is under way (`hopeless` in `frontend/mount/sizes.go`). Otherwise it goes on for 500 ms. Beside sixteen such jobs no round took more than 15 tries, of the 45 that fit into a truncation's wait.

**Passed over.** Having look-ups wait for that reply. No try was then lost, but they would wait with a folder's lock.

**Test.** `mount.TestLookupsKeepNoOldSize`, seen to fail without the fix.

**Cost.** Such a truncation or open waits for those tries.
