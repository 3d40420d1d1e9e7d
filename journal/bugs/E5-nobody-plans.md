# Nobody planned for 0.75 s while the planner changed

**Found by** the audit of CI, by a model.

**How it showed.** A handoff from a node that loses large packets should be given up after 2 s, and took up to 3.2 s. The test's bound had been raised from 2.5 to 3.5 s to allow for it.

**Cause.** The sick node's zone-mate began to watch, and outranked the acting planner once it was seasoned. That one stopped at once. The new one waited for a second after the last reply that had named a senior, though every later reply said that there was none.

**Fix.** A watcher keeps each node's latest word on its seniors, and plans as soon as none of those names one. The gap is now one tick at most.

**Test.** `simulation.TestAHandoffFromANodeThatLosesLargePacketsIsSoonGivenUp`, with its bound of 2.5 s back.

**Cost.** None found.

**What failed, or was passed over.** An earlier guess was to rank a relieved watcher last. It already was.
