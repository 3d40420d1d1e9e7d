# Groups that scale by one number

## The problem
A tester, a model, played a studio and found no way into a cloud. `--start` and `--stop` need a machine for each name, and `ec2-node` refuses spot instances. A cloud's group and a Kubernetes Deployment work the other way round: they take a number, name the machines, and pick those that go.
That is safe only for [spot nodes](spot-nodes.md), which need no drain.

## Driving the group
| option | verdict |
| --- | --- |
| Call Amazon's API, and read the name and the zone from the instance's metadata | Not built. It serves one cloud, and could be tested only against a mock. |
| One command for all zones | No. A cloud would put the machines where they are cheap, and reads would cross zones. |
| **One command for each zone, given the size** | Chosen. It keeps no state, and a repeat is harmless. |

`--min` is taken as the number of steady nodes, and they are not counted. Otherwise a steady node's death or drain would resize the groups.
The command runs at the start, at each change, 30 s after a failure, and whenever a group has had the wrong size for `--join-timeout`. The last also mends a command that took effect after it was given up. Zones do not wait for each other.
An autoscaler that restarts goes by the largest group, so one zone's shortage shrinks no other. Machines that were still booting for the load are then dropped, until the load calls for them again.

## Names
The planner kept the name of each node that had left, up to 256, and of each that it had forgotten. A few nights would have filled both lists, and pushed out the steady names, which keep a late machine from undoing a stop.

| option | verdict |
| --- | --- |
| Keep no spot node's name | No. With `--start`, those names tell the autoscaler which machines may still run. |
| The autoscaler deletes old names | No. It cannot tell them from steady ones, and a group may be scaled by something else. |
| **A spot node that takes its host's name says so as it joins** | Chosen. The planner then drops it without a trace. |

A drained node used to learn that it could exit by finding its name among those that had left. Such a node now exits if it was leaving when it last saw itself.
The mark needs no gate: a planner of 0.5.0 drops it, and only keeps the name.

## What it gave
On four cores of a busy machine, three steady nodes and three mounts ran render night for 690 s, at one task a second with frames of 1 to 2 MB. One autoscaler's schedule took the groups from 0 to 24 real nodes and back, five times, through a script that gave each a new host name.
Three of the shrinks were SIGKILL with the disks deleted, and two were SIGTERM. All the gates held over 673 tasks, and the longest call took 0.45 s. After 120 machines, `status` had three nodes, no problem and no awaited name.
That run is too small to say anything of tasks' waits. The commands for EC2 and Kubernetes follow those tools' references, and have not been run.
