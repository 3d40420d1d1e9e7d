# Q18: the audit log gave a node's address for a worker that took a detour

**Found by** a tester, a model, on real processes.

**How it showed.** A worker could not reach one node, and went through another. `shoal audit search --host ADDRESS` found 12 of its 24 removals.

**Cause.** An event had the address of the connection's peer, which was the node in between.

**Fix.** That node tells the far one the client's id and address before it opens the tunnel, and refuses the tunnel if it cannot. The client could have said where it is, but the nodes vouch for the address in the log.

**Cost.** Each connection through a tunnel takes one more round trip between two nodes. While either of them runs an earlier release, the log still has the address of the node in between.

**Test.** `auditsearch.TestAnEventHasTheAddressOfAWorkerThatTakesADetour`.
