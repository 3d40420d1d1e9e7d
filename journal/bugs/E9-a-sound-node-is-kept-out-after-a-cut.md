# After a cut, a sound node was blamed for its link, and on a busy machine never came back

**Found by** CI, in `check.TestScenariosKeepThePromises/zone-cut`. 0.2.0 does the same.

**How it showed.** One node of three was cut off for 6 s. Ninety seconds after the cut had healed it was still out of service, and `shoal status` advised checking its link or replacing the machine. On a quiet machine it was out for 15 s, with the same advice.

**Cause.** Two mistakes.

- A node comes back with the probes of its last 15 s, in which every echo timed out. That was recorded as a fault of its link.
- A link counts as slow only on the word of two witnesses, and a node with a fault is no witness. So each of the two that served had one witness, and a latency of zero. The third was then measured against the floor of 10 ms alone, which a busy machine does not meet for 15 s on end.

**Fix.** A fault is recorded only after 5 s of probation, when the verdict rests on probes since the return. The old verdict still holds admission back until then, if it stands. Once the node is in service, echoes from before its return do not count. Where only two nodes serve, the echoes between them are what is typical.

**Passed over.** Dropping a returning node's old probes outright. Nodes that go down together get no strike, and so no least probation: a zone with a wrong MTU would be let in on one probe. Only delaying the fault is not enough either: a cut of 8 s later lies across all three stretches of the window, and would relieve the node that had just been admitted.

**Tests.** `planner.TestACutIsNotTakenForABadLink` and `TestAThirdNodeIsMeasuredAgainstTheOtherTwo`.

**Cost.** A faulty joiner is named after 5 s, and not 3 s. It is given nothing meanwhile.
