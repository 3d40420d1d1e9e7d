# One half-cut planner took seven sound nodes of nine out of service

**Found by** the tester of the core, a model.

**How it showed.** The planning node lost its links to all but one junior node. It marked the rest down, stayed in service itself, and the choice was never revised.

**Cause.** Only watchers relay reports, and the planner heard none. The other watchers did not plan, since they heard a node that their senior polled.

**Fix.** A watcher ranks as junior while it is outweighed. That leaves a planner which hears most nodes but no other watcher, so each node also tells a watcher which of the nodes that it misses have just polled. One that misses the living watchers of two zones ranks as junior too. Another then plans, and takes the faulty node out.

**Test.** `simulation.TestAHalfCutPlannerTakesOnlyItselfOut`.

**Cost.** One field more in a poll's reply, empty unless a link is down.

**What failed, or was passed over.** Revising the choice later, by the count of broken links, is unsound when a zone returns: for a moment a sound node's report still names all of that zone, and it would go out in their place. Using the journals' lists of silent peers as evidence would demote every watcher at once when a zone dies, since those lists lag by up to 1.8 s.
