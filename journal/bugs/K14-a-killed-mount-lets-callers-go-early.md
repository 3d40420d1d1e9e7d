# When both of a mount's processes are killed, a change can land after its call has failed

**Found by** the authors, models, while they made a call's end final.

**How it showed.** With the nodes paused, a write is under way when the mount gets SIGKILL. The write fails at once, while its request lies in a node's socket and is good for up to 6.2 s.

**Cause.** When the last descriptor of the device closes, `fuse_dev_release` aborts the connection and ends every call. No process is left to hold them.

**Fix.** None is possible in the mount. If either process survives, it holds the device until the changes are over (K13). A third process would only move the problem to a kill of all three.

**Test.** `mount.TestAKilledMountLetsNoCallerGoBeforeItsChangeIsOver` is expected to fail.

**Cost.** None.
