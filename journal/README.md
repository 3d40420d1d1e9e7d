# The journal

Each file records one design decision: the problem, every option that was tried with its numbers, what failed, and why the winner was chosen.
A file describes the code as it was then, and may use names that have since changed. [`bugs/`](bugs/) has a file for each bug, by its id.

## The whole

- [The first whole version](first-version.md)
- [The main job and its number](main-job.md)
- [What the first benchmark hid](true-benchmark.md)
- [Options passed over on paper](options-passed-over.md)

## Ownership and the configuration

- [The configuration: storing it, spreading it, and stopping cleanly](configuration.md)
- [The planner: who is alive, who plans, and how fast shards move](planner.md)
- [Routing](routing.md)
- [Making a tenfold resize cheap](resizing.md)
- [Render night on separate machines](separate-machines.md)
- [Serving a crowd without losing the nodes](crowds.md)
- [Idle traffic that does not grow with the cluster](idle-traffic.md)
- [Connections among 20,000 clients and 300 nodes](connections.md)
- [One busy shard, and its handoff](one-busy-shard.md)
- [How an owner hides changes, and what it does not keep](owner.md)
- [The commit pipeline](commit-pipeline.md)
- [Proving that nodes share one bucket](one-bucket.md)
- [When a machine may be thrown away](stops-and-drains.md)
- [Draining a node that is full of dirty data](draining-dirty-data.md)
- [A drain that has a deadline](drain-deadline.md)
- [When a shard counts as served](served-shards.md)
- [Machines that half work](half-working-machines.md)
- [Spot nodes](spot-nodes.md)
- [Upgrading without a stop](upgrades.md)

## The journal and writes

- [Segments: commit, takeover and admission](segments.md)
- [The journal volume](volume.md)
- [Vouching after a restart](restarted-replicas.md)
- [An owner that outlives both of its other replicas](living-owner.md)
- [Reading during a takeover](early-reads.md)
- [A dead worker's silence outlasts its shard's owner](carried-silence.md)
- [Failover without the bucket](dormant-successors.md)
- [The write path](write-path.md)
- [Bounded queues](bounded-queues.md)
- [Placing frames where commits are quick](placing-frames.md)
- [Large writes in pieces](writes-in-pieces.md)
- [What a small write costs](cost-of-a-write.md)
- [Several connections to a node](several-connections.md)
- [A change in one round trip](early-answers.md)
- [Copies, and the calls of a shared folder](cheaper-changes.md)
- [Saving on close](save-on-close.md)
- [Waiting writers](waiting-writers.md)
- [Ending a call](ending-a-call.md)
- [Frame bursts into one directory](frame-bursts.md)
- [The wire](wire.md)
- [Who a client is](client-identity.md)

## Leases, caches and reads

- [Read leases](read-leases.md)
- [Recalling a key from thousands](relayed-leases.md)
- [Write leases](write-leases.md)
- [The cooperative cache](cooperative-cache.md)
- [A cache in each zone](zone-caches.md)
- [Tiles from a disk, and from the bucket](tiles-from-disk.md)
- [Warm evenings](warm-evenings.md)
- [A cache on the worker's disk](worker-disk-cache.md)
- [A cache disk that fills, and who gets its room](cache-disk.md)
- [The read path](read-path.md)
- [How much a tile fetches](tile-reads.md)
- [Following a reader from frame to frame](sequences.md)
- [Reading over a full link](full-links.md)
- [Prefetching folders and small files](prefetching.md)
- [Look-ups in shards that do not fit in memory](cold-metadata.md)

## Many shows on one tree

- [Snapshots](snapshots.md)
- [Clones, removal and backups](clones-and-backups.md)
- [Projects: usage, quotas and confined credentials](projects.md)
- [Finding and slowing one job](jobs.md)
- [POSIX ACLs](acls.md)
- [The audit log](audit-log.md)

## The bucket

- [Runs, packs and the way to the bucket](runs.md)
- [Layers: flushing a small change to a chunk](layers.md)
- [When a shard flushes](when-to-flush.md)
- [Slowing down only while that helps](slowdown.md)
- [Changes that wait for a checkpoint](full-overlays.md)
- [Storage classes](storage-classes.md)
- [When an unlinked file goes](purging.md)
- [The S3 client and its stand-in](bucket-stand-in.md)
- [What counts as proof, before anything is destroyed](what-counts-as-proof.md)
- [Damage, fsck and salvage](damage-and-fsck.md)
- [Salvage](salvage.md)
- [What a salvage must tell, and to whom](what-a-salvage-must-tell.md)
- [One bad reply, and one lost request](one-bad-reply.md)
- [Restoring to a new prefix](restore.md)

## The mount

- [The kernel's caches under leases](kernel-caches.md)
- [Direct reads, and pages only under leases](direct-reads.md)
- [Which shared mappings to allow](mappings.md)
- [Immutable files and trees](immutable.md)
- [Trimming a request, and the first touch](mount-requests.md)
- [Names without timeouts](names.md)
- [Node ids, and folders that move](node-ids.md)
- [Moving folders without making a loop](folder-moves.md)
- [Creates through FUSE](creates-through-fuse.md)
- [Whole calls](whole-calls.md)
- [Changes at an old end of a file](old-ends.md)
- [Who checks permissions](permissions.md)
- [File locks: fencing, breaking and closing](locks.md)
- [A mount that outlives its process](keeper.md)
- [systemd as the last holder of a mount](systemd-store.md)
- [Keeping jobs off the bare folder](bare-folder.md)
- [Settings for Samba and Ganesha](gateways.md)
- [Copying a tree whose ACLs cannot be kept](acls-in-a-migration.md)
- [Importing and exporting a tree](import.md)

## Tests and tools

- [One queue for all tests](test-queue.md)
- [The simulator](simulator.md)
- [Replaying a seed](replaying-a-seed.md)
- [How `shoal check` judges a history](check.md)
- [Controlling a local cluster's processes](local-cluster.md)
- [The record of slow calls](slow-calls.md)

## Measurements of earlier releases

- [What the checks gave on release 0.3.0](results-of-0.3.0.md)
- [What the checks gave on earlier releases](earlier-results.md)
- [Figures of releases 0.1.0 and 0.2.0](figures-of-earlier-releases.md)

## Leads that nobody has followed

- [Leads on speed and scale](leads-speed.md)
- [Leads on flushing, the bucket and the cache](leads-bucket.md)
- [Leads in the mount's reads, writes and mappings](leads-data.md)
- [Leads on locks, the keeper and the Go client](leads-locks.md)
- [Leads and exceptions of names and permissions](leads-names.md)
- [Leads in the operator's tools](leads-operator.md)
- [Leads in planning, the journal and the simulator](leads-planning.md)
