# V9: growth under 4,000 clients stalled calls

Found on real processes by a tester, a model.

## How it showed

4,000 Go clients in four processes kept three nodes' two cores nearly busy, and three more nodes joined on those cores. Calls took 12 to 17 s, mostly in connecting.

## Cause

A process greets 100 nodes a second, so these clients needed 30 s or more. The planner gave the joiners shards after 15 s, however few had got through. It did so at once if a zone's only node missed a few polls, as one does under a crowd.

## Fix

A joiner waits for up to a minute while clients that have yet to greet it keep coming. Its zone needs it at once only if the other nodes there are dead.
In one run of the case the longest call then took 2.1 s.

## Cost

Under such a crowd, new nodes take their share up to 45 s later.

## Tests

`planner.TestAJoinerWaitsForACrowdThatIsStillGettingThrough`.

## At the edge of the cores

The case was repeated on a busy machine, whose cores were slower. At its 60 tasks a second the nodes' two cores were 90 to 94% busy before the growth, and kept up only 53. All three runs failed, with calls of 15 s and more.
The joiners' greetings took a quarter of those cores, so the backlog of tasks could only grow. The joiners had not been admitted when a profiled run ended.
At 40 tasks a second the cores were 79% busy, as in the finder's runs. The longest call then took 5.7 s, and 14.0 s with 0.4.0, in one run of each.
