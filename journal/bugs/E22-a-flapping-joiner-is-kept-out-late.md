# E22: a joiner whose link flaps is kept out late

**Found by** a full run of the tests, in which `TestOneNodeThatHalfWorksStopsNothing/flapping_link_of_n6` failed.

**How it showed.** A new node's link is down for 4 s of every 8. After 30 s of that no call should be slow, and one took 2.7 s. The case alone, on a busy machine, failed about one run in seven, both on commit `58f1b0f` and on `3997d76`. No answer was wrong.

**Cause,** from the log. The node was active from 9 s to 13 s, and then twice went down while it was still joining. It was made active again at 33.6 s, and was kept out only when it went down at 37 s. It seems that going down while joining earns no strike.

**Fix.** Going down while joining now earns a strike too, unless many nodes go down together.

**Test.** `simulation.TestAJoinerWhoseLinkFlapsIsKeptOutWithinHalfAMinute` is that case with its limits unchanged.
