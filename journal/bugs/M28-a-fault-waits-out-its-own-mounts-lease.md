# A punch or a long append beside a mapping stalled its file for 3 s

**Found by** the tester of the mount, a model, who also found the cause.

**How it showed.** On one worker a job read a mapping through an `O_RDWR` descriptor, and another punched holes or made long appends. A second worker wrote to the file. All calls on it stalled for 3 or 6 s, 12 times in 40 s.

**Cause.** A circle. The fill asked for the write lease, found the call's own, which was already recalled, and waited for that to end. The recall waited for the call, and the call for the fill's page. An earlier guess, in [the leads](../leads-data.md), had the fill waiting at the owner.

**Fix.** A fill stops asking once the mount has a write lease, and goes on under that (`stopAsking` in `frontend/mount/stores.go`).

**Test.** `mount.TestAFaultGoesOnUnderAPunchsRecalledLease`, seen to fail without the fix. The finder's script had no stall in 20 s of either kind.

**Cost.** None.
