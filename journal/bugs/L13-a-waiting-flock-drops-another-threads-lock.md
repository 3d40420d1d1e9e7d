# A waiting `flock` took away the lock that another thread had just been granted

**Found by** a tester of the core, a model.

**How it showed.** Two threads asked for an exclusive `flock` through one descriptor. In 1% of turns another worker held the lock at the same time as one of them.

**Cause.** The fix of L4 made it. A refused request gave up its file's old lock in a turn of its own, and the other thread's request could be granted in between.

**Fix.** The refusal and the unlock are one turn.

**Test.** `fsclient.TestARefusedFlockTakesNoGrantFromAnotherThread`.

**Cost.** None.
