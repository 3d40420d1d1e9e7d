# When both of a mount's processes are killed, a change can land after its call has failed

**Found by** the authors, models, while they made a call's end final.

**How it showed.** With the nodes paused, a write is under way when the mount gets SIGKILL. The write fails at once, while its request lies in a node's socket and is good for up to 6.2 s.

**Cause.** When the last descriptor of the device closes, `fuse_dev_release` aborts the connection and ends every call. No process is left to hold them.

**Fix.** If either process survives, it holds the device until the changes are over (K13). Under systemd, [systemd holds it too](../systemd-store.md), and the next keeper replays the calls.
We first held that a third process would only move the problem, which is true of any process in the mount's control group.

**Left.** A mount in the foreground, without root or without systemd has no such holder.

**Test.** `mount.TestAKilledServiceLetsNoCallerGoBeforeItsChangeIsOver` passes. `TestAKilledMountLetsNoCallerGoBeforeItsChangeIsOver` has no manager, and is expected to fail.

**Cost.** None.
