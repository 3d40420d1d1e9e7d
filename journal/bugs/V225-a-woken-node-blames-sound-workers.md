# V225: a node that woke from a pause blamed sound workers

**Fixed.** Found by a tester, a model. Nothing was lost or stale. 0.6.0 has it too.

**How it showed.** A node was paused for 8 or 20 s while revocations were open. On waking it denied leases for a minute to up to a tenth of all clients (7 of 63, and 59 of 522), and `status` advised evicting them.
With 60 clients, that followed four of five pauses.

**Cause.** A holder is charged the time from a notice's sending to its confirmation or lapse. That included the node's own pause, so one notice passed the limit of debt, which no single pause of a holder can reach.

**Fix.** A running node ends every notice within a lease term of 3 s. One that was open for 3.5 s or more therefore shows that the node stood still, and is charged to nobody. It costs one comparison, and safety does not rest on it.
Capping the charge at a lease term was not tried: it would leave sound holders with nearly the whole debt, so that a second pause would suspend them.

**What it does not cover.** By the code, a shorter pause of the node is still charged, as a holder's would be. One alone cannot suspend a holder that has no debt, but several in a row can. That was not run.

**Test.** `lease.TestAHolderIsChargedForItsOwnDelaysAndNotForTheNodesPause` fails without the fix, whether the woken node meets the confirmation or its timer first. It also checks that late and lapsing holders are still suspended.
On real processes with 60 clients, one run of five pauses suspended nobody.
