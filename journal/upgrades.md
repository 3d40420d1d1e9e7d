# Upgrading without a stop

## The problem
The cluster resizes under load, but each of the first two upgrades meant unmounting every worker and stopping every node.
Release 0.3.0 insists on version 3 in the greeting, and refuses stored formats above 3. It was not written with a successor
in mind, so the question was whether the unchanged 0.3.0 could be one side of a rolling upgrade.

It can, because it is tolerant in two ways: its decoders skip appended fields, and it refuses an unknown method cleanly. A
trial build that greeted with version 4 and fell back to 3 went through three real nodes and back with no error in 2,322 rounds.
The same trial showed the danger. **An old node that writes the configuration drops every field that it does not know.**

## The design
A cluster has one level, for its protocol and its formats together. The new release runs at level 3 until an operator
finalizes, and stores nothing meanwhile whose loss would matter. Reading never depends on the level. Each thing that waits
is a named gate in `internal/base/level`, so the next release can find and delete the old branches.

Finalizing is one conditional PUT, allowed only if every node in the configuration is recorded as new in its present boot.
A join changes the same object, so none can slip in between. The dropping of fields works in our favour here: a record
that an old writer drops makes the node count as old until its next report, which only delays.

## Options
**Who finalizes.** CockroachDB does it by itself once all nodes are new. Most of our nodes do not exist by day, so "all nodes"
says nothing of the machine image, and an old image would stop the night's growth. So it is a command.

`--after` was first meant to wait until all nodes had been new for that long, starting over at each old join. But the wish
has to be stored, and an old node erases it from the configuration. A second object in the bucket would have kept it, at
the price of one more thing for every planner to read. The planner also times everything from epochs, of which it
remembers 4,096, and a day can have more. So the configuration has a time of day, and any old join calls it off. That
is the safe side, and a failed image is something that the operator should look at anyway.

**How a shard enters the level.** Going by the owner's configuration is not enough: a handoff that was declared just before
the PUT can bring the shard to a node that has not heard of it. So the level is in the shard's summary, and clients are
offered it only once every shard has reported a record that has it.

The obvious way is for each owner to write that record before it serves. That would give a new tree 1,024 records and as
many runs in the bucket, for shards that are otherwise empty. It would also block in a shard that may take no changes yet,
and it would leave a gap after a salvage, which can take a shard back to before its record. So **every** record enters
the level that its owner knows of, and an extra record is written only while an upgrade waits for it. A new tree offers
level 4 from its first epoch, since no node can own a shard of it without having read that.

**Remembering a peer's version.** The first design was to remember it for the peer's boot. But a connection is made to an address,
and the boot is known only after the greeting. A wrong memory would also keep two new nodes on version 3, which finalizing
then cuts. So nothing is remembered. A new caller pays a second handshake for each connection to an old node, and a tunnel
through two old nodes takes three dials. Workers are upgraded last, so it is the nodes that pay, a few times each.
The old nodes log each first attempt as a refusal, and nothing can be done about that.

**Shutting out the old release.** A delta of the configuration has no version, and it carries the ETag. An old node that wakes
could take a finalized one from a peer, and store it again as version 3. So a node that knows of level 4 closes its
connections with old nodes and takes no more, before it installs the configuration. Three details were not in the first design:

- Refusing by the caller's role would break an old mount that was given an operator's credential. So commands are refused
  by the method's role, and nodes by the boot that only a node names in its greeting.
- The check is made again as the reply leaves. A survey takes up to a second, and reads the configuration at its end.
- Clients at level 4 refuse old nodes too, as if those were down. A woken old node would otherwise answer a new method with
  "no such method", which no client retries.

## What the real old release showed
Tests under virtual time cannot run the old code. The first runs with its real program found these two.

- **An old node launders reports.** `shoal status` asks one node to survey the rest. If that one is old, it decodes each
  report and encodes it again without the new fields, so every node seemed old, and finalizing named a node that had just
  been upgraded. The command now surveys again through a node with another release name. Asking every node for its level
  first was passed over, since a paused node would then cost each look 3 s.
- **A refusal from a stale configuration.** `shoal node lost` writes the bucket past the nodes, and they read it within 2 s.
  Finalizing right after it still named the lost node. A refusal now waits for the latest epoch.

Reading the code found a third. A salvage that has lost the configuration made one of level 3, which would have let an old
node join a tree with records of format 4. It now takes the highest level of any shard.

## Results
`shoal check upgrade-calm` and `upgrade-night` ran with `--shards 64`, against d3706c6 built from the history. Each run takes 4.5 minutes.
It upgrades 6 nodes, grows to 9, goes back, shrinks, upgrades again, finalizes, and remounts two mounts of 0.3.0 that hold an open, locked file.
Render night starts one task a second, with frames of 10 to 25 MB, beside the recorded load of the history checker. That is far below the target's size.
All processes shared 4 cores of a 32-core AMD EPYC machine, whose load average from other work was 80 to 350. The network was flat. These are all the runs.

| Run | Commit | Render night's longest call | The recorded load's | Finalizing | Verdict |
| --- | --- | --- | --- | --- | --- |
| calm | f237489 | 534 ms | 1,246 ms | 903 ms | **missed** the goal of 1 s |
| calm | 3f098d1 | 623 ms | 1,085 ms | 883 ms | **missed** the goal of 1 s |
| calm | 7999714 | 448 ms | 671 ms | 878 ms | passed |
| calm | 7999714 | 893 ms | 704 ms | 815 ms | passed |
| two kills and a pause | 3f098d1 | 3,135 ms | 3,152 ms | 963 ms | passed |
| two kills and a pause | 7999714 | 3,214 ms | 3,392 ms | 1,299 ms | passed |

No run had a failed call, or a stale, lost or wrong byte, in about 1.6 million calls each. Render night's own calls stayed under 1 s in every calm run.
Both misses were in the recorded load. In each, calls waited in one folder in which five clients race to rename, while a node was being restarted.
The first run also had a change of 1.25 s during the shrinking, and two reads of over 1 s after the upgrade was over, which the scenario no longer times.
The cause is not known. Nothing aimed at it changed before the runs that passed, and nobody has measured the same load on a steady cluster.

One later calm run, on 855b2f7, had 16 cores to itself and 1,024 shards. It passed, with longest calls of 548 ms in render night and 558 ms in the recorded load. That points to the machine's load as the cause of the misses, but one run does not prove it.

Built without the rule that shuts out the old release, the scenario fails: the woken node of 0.3.0 fetches the finalized configuration from a peer.

## What is left
- An old node that wakes after finalizing can never learn that it has been declared lost. It serves nothing, since its leases have
  ended, and deletes nothing, since that needs a fresh read of the configuration. But it runs until somebody ends it, and it
  overwrites the pulse of its name.
- Runs and manifests have no new version. So the salvage of 0.3.0, run on a finalized bucket whose configuration has been deleted,
  is not refused.
- A node of 0.3.0 cannot tell a mount from a program that uses the Go client, so `status` counts both as mounts.

## Running beside two earlier releases
Level 4 was frozen when 0.4.0 was released, and several fixes of its bugs need a new field or message. The first plan was that each release deletes the gates of the one before.
But a studio that still runs 0.3.0 should not have to pass through 0.4.0's bugs, so level 5 runs beside both.

- **A gate now has a level.** Finalizing goes straight to 5, from 3 or from 4. Two steps would have meant two records in every shard, for a level that no running program needs.
- **The wire has a floor in place of a switch.** "Only new peers" became "no node below the cluster's level". A switch would have let 0.3.0 back into a cluster of level 4, or shut 0.4.0 out of it.
- **A caller falls back to the version that the node answers in,** so it still pays one more handshake, and not two.
- **A salvage that finds a policy in the watermarks concludes level 4,** and no longer "the current level". That would have finalized an upgrade unasked.

It costs a second run of the upgrade scenario in CI, about 620 processor-seconds, and the branches for level 3 stay for one more release.
The stored trees of 0.4.0 were written by commit eeab5a3f itself, with only the test that stores them copied into it.

## Running beside one release again
Running beside two releases cost more than it had seemed to. There were 37 gates with over 100 uses, each with a branch that only an unfinished upgrade ran, and six known issues that existed only there.
So 0.6.0 runs beside a finalized 0.5.0 alone. Its code assumes level 5, and every older tree must be raised before it serves. Stored data is still decoded for ever.

**The danger** is a tree that looks crashed and is not. Its old nodes may be paused or cut off, and would go on at the old level while new clients rely on the new one. No probe can rule that out.

| Option | Verdict |
| --- | --- |
| Raise only a cleanly stopped tree | It is safe, but a crashed tree would need its old release once more, and so would a salvage. |
| A command by which the operator vouches that the old nodes have ended | Safety would rest on a person's word, and a power cut would need that person. |
| Raise to level 5 | It keeps a way back to 0.5.0. But a woken node of 0.5.0 may then talk to new nodes and clients while it still has the configuration of level 4. |
| Raise to level 6, in the epoch of the first join | **Chosen.** No old process can read or write a later epoch, and the wire's floor shuts it out. |

A woken old node is then just a node that is cut off for good. Old nodes in two zones can even go on serving old mounts, and what they save is in their journals. A takeover must seal all replicas of a segment but one, so it waits until one of them has been restarted with this release, and then finds those records.
The price is that a tree which skips 0.5.0 cannot go back to it.

- **The probes only spare an outage.** A node refuses to start if an old one answers, or if a pulse changes while the configuration is still outdated. A new node has a pulse only after its join, so new nodes that start together do not take each other for old. The join holds only for the epoch that was probed.
- **A joiner must not ask an old node to write its join,** since that would not raise the tree. So the wire's floor is 6 as soon as a node has read an outdated configuration.
- **Level 5 is offered at once, and level 6 as after any finalizing.** Every possible owner has read level 6, and each record enters its owner's level, as in a new tree. The gap between the two makes each idle shard write a record too.
- **Finalizing never migrated anything itself.** The count of usage and the search for files that have left projects go by each shard's summary, so they run after a raising as well.
- **A salvage and a restore raise too,** since they write records and seals. The salvage of a crashed tree of format 1 or 2 turned out to have been refused, by the guard that keeps commands from locking old nodes out. That guard now lets a change pass that leaves no node.
- **Code that went:** the memory of a schedule, the recording of levels from reports, and the second survey. All three made up for fields that 0.3.0 or 0.4.0 dropped.

**Wrong guesses.** The first refusal of an outdated cluster in clients looked at the level of every routing reply. A reply that says "nothing newer" has none, so refreshes failed, which a test of a hung call showed.
The stored trees that crashed while finalizing were opened with the seed that had last run them. So each node had its predecessor's boot id, and never joined. They now get a fresh seed.

The first run with the real 0.5.0 hung both its mounts at finalizing, by [a bug of that release](bugs/O139-a-mount-of-0.5.0-leaves-a-finalized-cluster.md) that only its successor could show.

The stored trees of 0.5.0 were written by commit 8371325a, with only the test that stores them copied into it. That test could not run as it was, since level 5 waits for the bucket where the test holds flushes back.

## Details as of 0.6.0

- **What does `shoal upgrade finalize` wait for?:** It fails at once, and changes nothing, unless every node in the configuration has last run this release. It then returns when every shard has entered the new level. If no node runs it needs `--bucket`, and the shards follow at the next start.
- **What if an old node is down?:** Start it with this release, or run `shoal node lost` if its disk is gone. A node that is forgotten after 15 minutes is no longer in the way.
- **What does `--after` need?:** Every node must run this release already. The time counts from the command, by the operator's clock, and a repeat sets it anew. The planner believes a jump of its calendar forwards only after a day. `--undo` calls it off, and so does an old node that joins, or an upgrade to a later release.
- **What happens to an old node that comes late?:** It exits, and says which release to run. One that was paused through the upgrade can reach neither its peers nor the configuration, and logs the same until you end it.
- **What do old nodes log meanwhile?:** `refused a connection`, with `it speaks protocol version 6`. That is harmless: the caller dials again with version 5.
- **Which commands work?:** This release's work throughout. Those of 0.5.0 work until the upgrade is finalized.
- **What does `shoal remount` leave as it was?:** Whatever the mount has agreed with the kernel, such as whether it allows writable mappings.
