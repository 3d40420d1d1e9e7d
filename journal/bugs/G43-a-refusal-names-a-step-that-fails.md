# A refused mount was told to run `shoal remount`, which gave a bare EIO

**Found by** a tester, a model.

**How it showed.** The nodes' refusal of a mount of 0.4.0 named that command, and it failed with "input/output error". No release had this bug.

**Cause.** The command asks through an open folder of the mount, and the old program asks the nodes before it opens one.

**Fix.** The refusal now names SIGUSR1, which goes to the keeper and needs no node. `shoal remount` names it too when it meets EIO. It does not send the signal itself, since only the mount could say which process keeps it.

**Tests.** `mount.TestARestartOfAMountThatFailsEveryCallNamesTheStepThatWorks` and `wire.TestAReleaseBeforeThePreviousIsToldTheStep`, both seen to fail without the fix.
