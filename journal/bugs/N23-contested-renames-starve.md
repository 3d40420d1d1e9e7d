# N23: renames that contest a name between two folders could wait without end

Suspected by the tester of the record against every promise, a model, who once saw such renames stall on all mounts for 12 s among other faults.

## How it showed
No fault is needed. In the simulator, with 10 ms between any two machines, two clients kept exchanging `p/take` and `q/take` from opposite sides. One call took 11 s. With 64 clients one took 37 s.
A rename from another folder onto a name that others kept changing within their folder did not get through until they stopped.

## Cause
A change across shards is optimistic. It loses if a name changes between planning and voting, or if another transaction holds one, and tries again after a random pause of up to 50 ms.
Across zones a try lasts longer than that. So two that cross each took the name that the other needed, again and again. A loser also paused while each newcomer tried at once, so nothing favoured who had waited longest.

## Fix
From its second try on, a change reserves its names with the time at which it began (`server/shard/seniority.go`). Any younger change of such a name loses instead, and queues in the same way. So the oldest goes through.
A reservation is in memory, holds back no reader, and ends with its change or after 1 s. No answer depends on it.

## What was considered
| option | why not |
| --- | --- |
| Longer pauses | They part two rivals, but a loser still waits behind every newcomer, and behind changes that never lose. |
| A queue for each name, taken in a fixed order | It is fairer. But each waiter of a coordinator that is cut off would get its turn and let it run out, one after the other. |
| Send how long a change has waited, in place of when it began | Each shard would take the far one of two near twins for the younger, so each could block the other for ever. Clocks that differ only make the order less fair. |

## Test
`simulation.TestRenamesThatContestANameTakeTurns`.

| clients, in 30 s of the simulator | renames before | longest | renames after | longest |
| --- | --- | --- | --- | --- |
| 2 | 150 | 11.2 s | 250 | 0.44 s |
| 6 | 147 | 5.6 s | 279 | 0.98 s |
| 16 | 188 | 14.7 s | 292 | 2.1 s |
| 64 | 238 | 37.4 s | 321 | 7.8 s |

## Cost
A change that wins its first try pays nothing. A rename that has lost one sends one more message, to end its reservation. The protocol between nodes has that call and one more field.
If the coordinator dies, changes of those names wait for up to 1 s. One name still takes one change at a time, so a long enough queue waits long.

## A later regression
An owner now asks whether the caller of an overtaken change still waits. The change then began afresh, as the youngest, and so queued twice. It now keeps its age.
In the test above the longest rename went from 1.9 to 2.3 s back to 1.4 to 1.7 s, in six runs each. With 64 clients it went from 9.9 s to 7.6 s, in one run each.
No test fails without that. We tried the most turns of a rename, and the places that all had lost, but the random pauses make both overlap.
