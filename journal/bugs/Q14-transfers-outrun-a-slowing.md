# Q14: imports and exports outran `shoal slow`

**Found by** a tester, a model.

**How it showed.** Under a limit of 10 MiB/s, frames went in at 35 MiB/s and out at 55.

**Cause.** No call was delayed by over 2 s, and the rest of its debt was forgiven. A transfer has 256 MiB under way.

**Fix.** A client in the background holds no lock of the kernel's, so it waits for its whole turn, unless the slowing ends first.

**Tests.** `transfer.TestASlowingBindsATransferUntilItEnds`.

**Cost.** None without a slowing. Clones and removals of a slowed user now keep to the limit too.
