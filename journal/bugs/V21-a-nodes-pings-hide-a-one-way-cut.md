# V21: a node's pings hide a one-way cut

**Found by** seed 704430 of the simulator, in about half of its runs.

**How it showed.** Three clients could not reach a node that could reach them. Two took a detour within 6 s. The calls of the third waited for the whole cut, 14.5 s.

**Cause.** One of its changes was at the node, which pinged twice a second to learn whether that was still wanted. The client counts no tick in which a frame arrives, since its pong may be behind that. So it noticed the cut only after the node had given the link up, 10 s later. We first suspected the two guards that keep a busy client or node from a detour, and then the reassurances of queued calls. A trace showed that the link had simply not failed.

**Fix.** A caller takes a node's ping for no sign of life, as it does a notice.

**Cost.** From the code: none on a sound link.

**Test.** `wire.TestAServersPingsDoNotKeepAOneWayLinkAlive`, seen to fail without the fix.
