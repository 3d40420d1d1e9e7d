# A store saved a punch's zeros over another worker's later write

**Found by** the tester of the mount, a model. No release had this form of [M10](M10-link-or-punch-leaves-zeros.md).

**How it showed.** On one worker a job read a shared mapping, and another punched part of that page. A second worker wrote those bytes. Once all calls had returned, `pread` gave the written bytes and the mapping zeros. A store to another byte of the page then saved the zeros. It took no fault, and showed in 13 rounds of 15.

**Cause.** A punch holds the write lease until the kernel has cleared its pages. Here it waited for a fill that waited for the lease ([M28](M28-a-fault-waits-out-its-own-mounts-lease.md)). After 3 s of silence the mount took the call for over, and gave the lease up. The fill then brought the other worker's bytes, and the kernel cleared them. A starved caller, or a cut that costs the lease, has the same end.

**Fix.** M28 ends the circle. Besides, the mount keeps a punch's range until the inode's lock has passed on (`awaitPunch` in `frontend/mount/wholecalls.go`). If the lease has gone by then, a fill with other bytes than zeros in that range waits 500 ms for the end of the punch, and is then refused. Pages that were filled before the punch's answer came are dropped.

**Passed over.** Never giving way, which a cut does not ask about. Making the punch again, which could undo a write that came after its call. Dropping the page after the punch, since a store can come first.

**Test.** `mount.TestAPunchThatHasGivenWayClearsNoLaterWrite` lost the write in 4 runs of 4 without the fix. The finder's script had no wrong round in 30.

**Cost.** A fault on that page gets SIGBUS, and `sendfile` EIO, if it meets a punch that has lost its lease and another worker has written into the hole. The kernel clears a page only under its lock, which the fill has.
