# Vouching after a restart

## The problem
A restarted replica may have an old disk, so it cannot say where a log ends. A takeover then needs both of the others, until
the segment has been replaced: about 1 s for a living owner, and 4 s if the owner was what restarted. With a node restarted
and another zone killed a second later, writes waited 43 s, until the zone returned.

## Options
- **Trust a disk that looks current.** A snapshot of a running machine looks current in every way that the disk can show.
- **Replace segments sooner.** A takeover must wait out a lease of 3 s, and if its owner dies meanwhile, what its seals found
  is lost.
- **Let the restarted replica catch up, and vouch again.** It must ask both others, and a record that its last boot
  acknowledged can still commit after they have answered. Sealing them prevents that, but costs a living owner its leases.
- **Let one of the others vouch alone.** The third replica nearly always has everything, and only lacks the proof. This was built.

## How a replica comes to know
It is told how much is *enough*: the most that is or can yet be committed without it. Once it has that, it is *whole*.

- An owner that has stopped counting a replica tells the others what that one had acknowledged. The first draft sent the
  committed position. That is wrong: the dropped replica's acknowledgment still counts, so a record beyond can commit later.
- If the owner has restarted, the other two seal the segment, and each copies what the other has. A sealed replica may now
  hold records that its seal did not show, so it refuses even the appends that it took before.

Each also takes on a promise as long as any lease. All of this is in memory, so a restart undoes it.

## During a drain
The first version passed on a steady cluster, and stalled for 33 s with a drain under way. A handoff had stopped the old log,
so no owner was left to say anything. A log that stops now tells its replicas where it ends. A segment whose predecessor's
owner has restarted before it began is sealed and compared like the rest.

## Evidence
With real processes, six nodes, one restarted and a zone killed a second later for 40 s: the longest of 48 writes took
2.9, 2.9 and 4.7 s in three runs, on a busy machine. `TestZoneDiesJustAfterARestart` kills the zone 50 ms after the join, with and without a drain.

## What stays, and why
- From the crash until the others know of the restart, which is its join: about half a second after the process listens. If a
  zone dies before that, a record may be on that zone and the restarted disk alone, and nothing that is left can rule it out.
  If the owner is in the third zone it knows, and nothing waits.
- A segment that is declared for a handoff and has not begun, if its owner's zone dies before it does. Sealing these at every
  restart would turn clean handoffs into takeovers.

## Details as of 0.6.0

**Old and empty disks.** An empty disk is a new volume. An old one cannot be told from a good one, so a restarted
replica vouches for where the log ends only if its disk reaches the **receipts** that its last process left in shared memory. After a reboot it may only supply records. Each of the other two then learns whether it has all
that can have been committed, and if so vouches alone. If none can vouch, as after a power cut, a second segment follows the takeover
and skips 2^26 positions, so that no inode number or version is given out twice even if two disks went back.
A client that has seen one of those positions committed proves that they did, and the shard then waits for a salvage.

**Damaged disks.** A damaged record keeps its place in its segment, and is fetched again from another replica. A proof file, written after each sync and before its answers, tells damage from a torn write. Damage that hides what was there is remembered
on the volume. If two volumes of a segment are lost or damaged in that way, and no replica vouches, the shard waits for a salvage.
So it does if the log ends before what the watermarks in the bucket show as committed, which a takeover reads first if no replica vouches.
