# A cluster that was started with one zone

## The problem
No page covered one machine room, so a tester, a model, gave three nodes one zone. Nothing was served, and `status` said why. But a start in another zone was refused with the advice to drain,
and the drain was refused because it would leave fewer than two zones. The way out was to empty the journals, and to drain and undo one name.

## Options

| option | verdict |
| --- | --- |
| Let one zone serve, with replicas on three nodes | Every rule that counts zones would get a second meaning, and a misspelt flag would weaken promise 1 without a word. |
| Refuse the second node of a zone until there are two zones | Nodes start in any order, and a right cluster would fail by chance. |
| A command that renames a node's zone | A segment with two replicas in the new zone has one copy fewer than it counts on. It would have to be a drain, which exists. |
| **A volume that no segment needs may join in any zone** | Chosen. A volume that the configuration has forgotten could always do that, so it adds no new state. |

The join is checked against the draft that it changes, so the planner cannot give the volume a replica in between.

## The fourth zone
We first thought that this one rule was enough. But with six nodes, the old zone and two racks make three zones, and the third rack is refused as a misspelling, for each of its nodes because of the other.
So the zone that a node is leaving does not count while it holds no replica. The move that makes the third rack also forgets the rest of that zone, so a node that comes back under the old name is refused as a new one is.
A first version refused every node without replicas that made a fourth zone. The planner's random histories found that this kept a node out of a cluster that already had four.

If the nodes are moved one at a time, service begins with the second zone, and the later ones have replicas by their turn. SIGTERM drains those, which is now possible. The manual therefore keeps the old name
for one of the racks, so that no order needs a fourth zone.

A node that is alone in this way takes 10 s to stop, and exits with 1. It cannot tell a tree that has never served from one that it is cut off from, so that stays.
