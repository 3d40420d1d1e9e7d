# V224: a starved planner blamed a sound node, and was relieved late

**The wrong verdict is fixed, and the late relief is open.** Found by a developer, a model, on separate machines, in one run.

**How it showed.** Six nodes served readers at their links' speed. The host of the planner took half its processors, and its link sank from 330 to 5 MB/s. After 12 s it declared a sound node down.
Another took over the planning, and put it on probation 2 s later. Calls took up to 19 s.

**Cause.** We first took it for a starved watcher that had missed the other's answers. But that epoch declared handoffs and no takeover, so the node had been shunned for a silent link. We infer that this was its link to the planner.
If both ends have as many silent links, the newer loses, and the planner is the senior.

**Fix.** Of two such ends, the one whose probes of the last 3 s are clearly slower now loses. It costs a comparison of the probes when there is a tie. That ran only on the planner's model.

**What is open.** A node is relieved after 3 s only if its probes take 750 ms, and otherwise after 15 s. A link that sinks slowly stays between the two, while large calls already wait for seconds. That holds of any node, and not just of the planner.
No fix was tried. A step between the two would also take out more nodes that are only busy ([W131](W131-busy-nodes-are-taken-out-of-service.md)), and needs a run at size.

**Tests.** `planner.TestTheSlowerEndOfASilentLinkLosesItsPlace` fails without the fix. `TestANodeWhoseLinkSinksToATrickleIsRelievedInTime` is marked.
