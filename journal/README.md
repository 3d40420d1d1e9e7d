# The journal

Each file records one design decision: the problem, every option that was tried with its numbers, what failed, and why the winner was chosen.
A file describes the code as it was then, and may use names that have since changed. [Bugs](#bugs) have files of their own.

To learn why Shoal has its shape, read [the main job](main-job.md), [the options passed over](options-passed-over.md), [segments](segments.md), [read leases](read-leases.md) and [resizing](resizing.md), in that order.
To find work, start at [the leads](#leads-that-nobody-has-followed).

## The whole

- [The first whole version](first-version.md). What did the baseline of later measurements achieve?
- [The main job and its number](main-job.md). Which one job and number do we tune against?
- [What the first benchmark hid](true-benchmark.md). Which of its results had the benchmark made itself?
- [Options passed over on paper](options-passed-over.md). Which designs were ruled out before any code existed?
- [What we take from prior work](prior-work.md). Which ideas come from where, and where do we differ?
- [What testers found in the fixes of 0.4.0's bugs](testing-the-fixes.md). How often does a fix break something else, and how?
- [What the fixes of 0.4.0's bugs cost together](cost-of-the-fixes.md). How much slower are a lone write and render night, and why?
- [What the fixes of 0.6.0's bugs cost, and what was won back](winning-back.md). Why is a repeated backup quick again, and a long copy not?
- [The four loads beside MooseFS](four-loads.md). Where does their time go, and why is the aim of 1.2 times so far off?
- [A wrong calendar](calendars.md). What does a jump do to each schedule, expiry and age?
- [Which bugs stay open](open-bugs.md). Which are Shoal's own, and why no BPF program, no third witness and no fewer options?
- [Slowness that is listed without a test](known-slowness.md). What was slow in 0.5.0, and how can it be seen?

## Ownership and the configuration

- [The configuration: storing it, spreading it, and stopping cleanly](configuration.md). How can one object in a bucket take the place of a consensus service?
- [The planner: who is alive, who plans, and how fast shards move](planner.md). How is a dead node noticed and replaced within 4 s?
- [Routing](routing.md). How does a client cheaply leave a hung owner, and learn of new nodes?
- [Making a tenfold resize cheap](resizing.md). Why did the p99 rise 39 times in the first resize with 4,000 clients?
- [What a task waits for in a resize](what-a-resize-costs.md). Which of the waves and stages earn their time, and why is the goal of 1.2 still missed?
- [Preparing a shrink](preparing-a-shrink.md). How do six nodes take on the work of sixty without the tasks noticing?
- [Warm handoffs](warm-handoffs.md). Why did look-ups wait for the bucket after a large shard had moved, and what does a new node cost a client?
- [Render night on separate machines](separate-machines.md). What does a resize cost where nodes share no processors or links?
- [Resizing under 4,000 clients](resizing-under-4000-clients.md). What stalls calls at the studio's size?
- [The studio's whole peak](the-peak.md). Do reads, look-ups and frames grow with the nodes, and what limits a large cluster?
- [Where render night's time goes](where-the-time-goes.md). At full size, what do the machines and the calls wait for, and how far is that from the limit?
- [Serving a crowd without losing the nodes](crowds.md). How do heartbeats get past thousands of handshakes?
- [A busy node is not a dead one, nor a far one](busy-nodes.md). Why did overload feed on itself?
- [Idle traffic that does not grow with the cluster](idle-traffic.md). Why did 120 idle nodes send 400 MB/s?
- [What an idle process costs](idle-processes.md). Why did sixty idle nodes use more than two cores?
- [Connections among 20,000 clients and 300 nodes](connections.md). How do we avoid connecting everybody to everybody?
- [One busy shard, and its handoff](one-busy-shard.md). Why did one shard stop at 37,000 operations a second with idle cores?
- [How an owner hides changes, and what it does not keep](owner.md). What do readers see while a change waits for its commit?
- [The commit pipeline](commit-pipeline.md). Why is the path of a record a package of its own?
- [Proving that nodes share one bucket](one-bucket.md). What keeps nodes on a copy of the bucket out of the real cluster?
- [When a machine may be thrown away](stops-and-drains.md). How does "safe to delete" stay true when machines come back?
- [Draining a node that is full of dirty data](draining-dirty-data.md). Does a handoff's pause grow with the unflushed data?
- [A drain that has a deadline](drain-deadline.md). How do nine of twelve nodes leave within 30 s?
- [Feeding the caches in a drain](caching-in-a-drain.md). How do a drain's frames reach the caches without delaying it?
- [When a shard counts as served](served-shards.md). Why was `status` too hopeful?
- [Machines that half work](half-working-machines.md). What finds a node that answers pings, but does no useful work?
- [A cluster that was started with one zone](one-machine-room.md). When may a node change its zone?
- [Spot nodes](spot-nodes.md). How may all the night's machines vanish at once?
- [Groups that scale by one number](groups.md). How may a cloud name the night's machines, and pick those that go?
- [Upgrading without a stop](upgrades.md). Can an unchanged 0.3.0 be one side of a rolling upgrade, and how is an older tree raised safely?

## The journal and writes

- [Segments: commit, takeover and admission](segments.md). How does a log commit in one round trip, and change owner without moving data?
- [The journal volume](volume.md). How do hundreds of logs share one disk's syncs and space?
- [One sync, with stamped sectors](stamped-sectors.md). How is damage told from a torn write without a second sync?
- [A journal's disk that another program fills](full-disks.md). How does a node go on with no free block?
- [A commit under load](loaded-commits.md). Where does its time go, and why did writes at full size cross the network four times?
- [Vouching after a restart](restarted-replicas.md). When may a replica that could have an old disk say where a log ends?
- [An owner that outlives both of its other replicas](living-owner.md). How does a shard go on when only its owner has every record?
- [Reading during a takeover](early-reads.md). Must reads wait out a dead owner's lease?
- [A dead worker's silence outlasts its shard's owner](carried-silence.md). Why did a dead worker's locks last 21 s when a zone failed too?
- [Failover without the bucket](dormant-successors.md). Who takes a shard over when no epoch can be stored?
- [The write path](write-path.md). Why did a small write take three to four times as long as its sync?
- [Bounded queues](bounded-queues.md). Why did bulk writing hold a create up for 10 s?
- [Failures at the peak](failures-at-the-peak.md). Why did a crash on full links hold writes for 14 s?
- [A zone that loses packets](lossy-zones.md). Which end of a stalling link is at fault?
- [Calls on full links](calls-on-full-links.md). Why did a resize with no fault stall calls for 25 s?
- [Placing frames where commits are quick](placing-frames.md). How does a new frame avoid a slow node?
- [Large writes in pieces](writes-in-pieces.md). Can the hops of a large write overlap?
- [Long writes as chains](long-writes.md). How can `cp` have eight pieces in flight, when the kernel sends one at a time and none may be answered early?
- [What a small write costs](cost-of-a-write.md). What is left between us and a bare program with the same messages?
- [Several connections to a node](several-connections.md). How do small records avoid waiting behind large ones?
- [A change in one round trip](early-answers.md). How does a change cross between zones once, and not twice?
- [Copies, and the calls of a shared folder](cheaper-changes.md). What slowed `cp`, `tar` and creates in a shared folder?
- [Saving on close](save-on-close.md). What does a frame gain if only its `close` is durable?
- [Waiting writers](waiting-writers.md). How do writers wait cheaply and fairly for a full journal?
- [Ending a call](ending-a-call.md). What stops a killed job's write from landing later?
- [Frame bursts into one directory](frame-bursts.md). How does one folder use more than one owner's journals?
- [The wire](wire.md). What does the transport cost for each call and each connection?
- [Who a client is](client-identity.md). What stops one client from acting as another?
- [Replacing a mount's credential](replacing-a-credential.md). How does a mount stay the same client under another credential?

## Leases, caches and reads

- [Read leases](read-leases.md). How do 4,000 caches stay right while shards move?
- [Recalling a key from thousands](relayed-leases.md). How is a texture that 4,000 clients hold republished quickly?
- [Write leases](write-leases.md). What stops a mapped page from undoing another worker's write?
- [The cooperative cache](cooperative-cache.md). How does a resize avoid sending readers to the bucket?
- [A cache in each zone](zone-caches.md). When is a copy in each zone worth its room?
- [Tiles from a disk, and from the bucket](tiles-from-disk.md). When should a tile bring in its whole chunk?
- [Reading the cache disk directly](direct-cache-reads.md). What does a tile from the disk cost a node?
- [Long reads](streams.md). How does a stream get past one connection's speed?
- [What slow reads were waiting for](slow-fetches.md). Why did new frames and textures come from the bucket?
- [Warm evenings](warm-evenings.md). How do night nodes with empty disks get the hot set?
- [A cache on the worker's disk](worker-disk-cache.md). How does a second task avoid fetching the shot again?
- [A cache disk that fills, and who gets its room](cache-disk.md). Where does the disk cache's index live, and what is evicted?
- [The read path](read-path.md). Why was a first read slower than on MooseFS?
- [How much a tile fetches](tile-reads.md). Why did nodes send nearly twice what programs read?
- [Following a reader from frame to frame](sequences.md). How does read-ahead go past the end of a file?
- [The client's guesses, each timed alone](guesses-timed-alone.md). Which of them gain nothing by themselves?
- [Fetching a tree ahead](fetching-ahead.md). Why did a first import take 86 s from an office?
- [The site cache](site-cache.md). How does an office pull each frame once, with no new promise to keep?
- [Reading over a full link](full-links.md). Why did read-ahead make single reads take 10 s?
- [Prefetching folders and small files](prefetching.md). Why did a cold start of Python take 27 s?
- [Five small fixes to reads](reading-fixes.md). What slowed starts beside a changing folder, fresh frames, and cold files out of order?
- [Look-ups in shards that do not fit in memory](cold-metadata.md). How does a read load metadata without stalling its shard?

## Many shows on one tree

- [Snapshots](snapshots.md). How do 1,024 logs agree on one instant without stalling a render?
- [Clones, removal and backups](clones-and-backups.md). How is a tree copied without its bytes, or backed up without a stop?
- [Jobs beside renames](jobs-beside-renames.md). How does a clone miss nothing, and a removal take nothing else, while the tree changes?
- [Typed paths](typed-paths.md). Which place does a command's path mean?
- [Projects: usage, quotas and confined credentials](projects.md). How are a show's usage and quota kept exact across shards?
- [Finding and slowing one job](jobs.md). How does an operator rein in one job without failing it?
- [POSIX ACLs](acls.md). Where are ACLs stored, and what do they cost a mount?
- [The audit log](audit-log.md). How does the record of a removal survive a crash just after it?

## The bucket

- [Runs, packs and the way to the bucket](runs.md). How is a shard of five million files laid out in a bucket?
- [Layers: flushing a small change to a chunk](layers.md). Why did small writes upload 81 times their bytes?
- [When a shard flushes](when-to-flush.md). How do 100 small files come to cost one PUT?
- [Pacing every flush](pacing-flushes.md). Why did flushes set the p99 of a steady cluster?
- [Three tricks, each timed alone](tricks-timed-alone.md). Do the flush queue, the hushed monitor and frames near their writers gain anything?
- [Slowing down only while that helps](slowdown.md). What if a store refuses a share of the requests at any rate?
- [Changes that wait for a checkpoint](full-overlays.md). Why did one seed in 200 stall changes for over 10 s?
- [Storage classes](storage-classes.md). How do cold bytes get the price of cold storage?
- [A month's bill for 2 PB](monthly-bill.md). Where do the figures of the bill come from?
- [Which level added which stored field](fields-by-level.md). From when can each field of old data be relied on?
- [When an unlinked file goes](purging.md). How do an unlinked file's two minutes pass while its shard keeps moving?
- [The S3 client and its stand-in](bucket-stand-in.md). What do we assume of S3, and what do the tests run against?
- [What a command asks of a store](store-refusals.md). Which commands probe a store, and which of its answers are final?
- [What counts as proof, before anything is destroyed](what-counts-as-proof.md). When may an error be taken to mean that data is gone?
- [Damage, fsck and salvage](damage-and-fsck.md). How does a shard carry on past a chunk that it cannot read?
- [Salvage](salvage.md). How does a shard return to service after it has lost two zones?
- [What a salvage must tell, and to whom](what-a-salvage-must-tell.md). How does everybody whose changes were lost come to hear of it?
- [One bad reply, and one lost request](one-bad-reply.md). What happens when a single exchange with the store is spoilt?
- [Backups take turns](backups-take-turns.md). How can a prune be safe beside a backup that has paused?
- [Restoring to a new prefix](restore.md). Why can a backup not be copied over the bucket?

## The mount

- [The kernel's caches under leases](kernel-caches.md). How can a mount that may freeze let the kernel cache?
- [Direct reads, and pages only under leases](direct-reads.md). Why do reads go past the page cache?
- [Where the kernel limits a mount](kernel-limits.md). What can no FUSE file system prevent, and where in Linux is the cause?
- [Which shared mappings to allow](mappings.md). Why are writable shared mappings off by default?
- [Immutable files and trees](immutable.md). When may the kernel answer without asking the mount?
- [Trimming a request, and the first touch](mount-requests.md). Why did the mounts use more processor time than all the nodes?
- [Names without timeouts](names.md). Why did the kernel keep hardly any name?
- [Kept names](kept-names.md). How can it keep absent names and folders' names for ever, and still never be stale?
- [Polling, and the mount's priority](polling.md). Why does the mount keep its niceness, and neither poll nor ask for a short slice?
- [Cheaper requests, and lanes](lanes.md). Why does a `stat` still take two round trips, and why do no workers follow their callers?
- [What an open costs](cost-of-an-open.md). What are the 10,000 requests of a task's start for, and why can none go?
- [Node ids, and folders that move](node-ids.md). How do handles stay valid across restarts and other workers' renames?
- [Moving folders without making a loop](folder-moves.md). How are two crossed renames kept apart without a global lock?
- [Creates through FUSE](creates-through-fuse.md). Why did a mount create files at a tenth of the Go client's rate?
- [Transactions under a folder's lock](spread-files.md). What did a folder of mixed sizes wait for, and why are no inodes made ahead?
- [What a create holds its folder's lock for](under-the-folders-lock.md). What limits a crowded folder, and why does its commit stay under the lock?
- [Fewer commits for a small file](small-files.md). Which of the commits of `tar x` were needless?
- [Whole calls](whole-calls.md). How does a call stay atomic when FUSE splits it into requests?
- [Changes at an old end of a file](old-ends.md). What if the kernel appends or truncates by a size that is out of date?
- [Who checks permissions](permissions.md). Why can the servers not take the kernel's word?
- [File locks: fencing, breaking and closing](locks.md). What stops a worker that has lost its lock from changing the file?
- [The mount in layers, and the kernel's size as one type](mount-layers.md). How can reads, names and writes change apart, and what did a model of the kernel find?
- [A mount that outlives its process](keeper.md). How do open files survive a crash or an upgrade of the mount?
- [systemd as the last holder of a mount](systemd-store.md). What if both of a mount's processes are killed?
- [A driver for Kubernetes](kubernetes.md). Where must a mount live, so that no pod's end takes it from the jobs?
- [Keeping jobs off the bare folder](bare-folder.md). What stops frames from reaching the worker's own disk?
- [Knowing when a maker has finished](unclosed-files.md). When may a published file become immutable?
- [Settings for Samba and Ganesha](gateways.md). How do SMB and NFS servers on a mount avoid serving stale files?
- [Suspicions about the gateways](leads-gateways.md). Which were real?
- [Copying a tree whose ACLs cannot be kept](acls-in-a-migration.md). How are modes narrowed so that nobody gains a right?
- [Importing and exporting a tree](import.md). How can 2 billion entries move in, when `rsync` would take 290 days?
- [The memory of audits and jobs](memory-of-walks.md). How do `fsck` and clones keep within `--max-memory` on a tree of any size?
- [Keeping a cold scan out of the jobs' way](cold-scans.md). Why did one `du` evict and block every other job of a node?
- [Seeing what fills the tree](du-and-find.md). How do `du` and `find` walk 100,000 entries a second, and still give way?
- [A backup that decodes only what has changed](quick-backups.md). How can it pass over old rows, and still know that it is whole?
- [The live page](live-page.md). Why is it drawn by the command, and what does it cost the cluster?
- [Hearing that a frame has arrived](watching.md). How does a watcher see every change and each close, with no lease that a writer waits for?
- [The four rules of import and export](transfer-rules.md). How can a copy of a tree in use delete, and change rights, safely? It has [its leads](leads-transfer.md).

## Tests and tools

- [One queue for all tests](test-queue.md). Why is `go test ./...` not enough?
- [Tests on crowded cores](tests-on-crowded-cores.md). Which tests failed by chance, and why?
- [The table of counts](table-of-counts.md). How are a call's requests, commits and syncs pinned exactly on a busy machine?
- [One command for every comparison](comparing-speeds.md). How are two file systems or releases set side by side?
- [The simulator](simulator.md). How is the real code run through faults under virtual time?
- [Replaying a seed](replaying-a-seed.md). How is one interleaving of goroutines run twice?
- [Sweeps of new seeds before 0.4.0](seed-sweeps.md). Which seeds failed, and was the system or the simulator wrong?
- [An outside check of the promises of 0.4.0](promise-check-of-0.4.0.md). Which promises held in a record of real clients under faults?
- [An outside check of the promises of 0.6.0](promise-check-of-0.6.0.md). What did it find before and after the last fixes, and were the changes to its checker sound?
- [How `shoal check` judges a history](check.md). How are a few hundred thousand calls checked for linearizability?
- [Controlling a local cluster's processes](local-cluster.md). How are 60 local nodes found, paused and cut off without root?
- [The record of slow calls](slow-calls.md). How do we learn what a slow call waited for?

## Measurements of the releases

- [Figures of release 0.6.0](figures-of-0.6.0.md)
- [What the checks gave on release 0.6.0](results-of-0.6.0.md)
- [What the checks gave on release 0.4.0](results-of-0.4.0.md)
- [What the regression cases gave on release 0.4.0](regression-cases-of-0.4.0.md)
- [What the checks gave on release 0.3.0](results-of-0.3.0.md)
- [What the checks gave on earlier releases](earlier-results.md)
- [Figures of release 0.4.0](figures-of-0.4.0.md)
- [Figures of releases 0.1.0 to 0.3.0](figures-of-earlier-releases.md)

## Leads that nobody has followed

- [Leads that testers of 0.6.0 left open](leads-0.6.0.md)
- [Leads on speed and scale](leads-speed.md)
- [Leads on flushing, the bucket and the cache](leads-bucket.md)
- [Leads in the mount's reads, writes and mappings](leads-data.md)
- [Leads in the mount and the Go client](leads-clients.md)
- [Leads on locks, the keeper and the Go client](leads-locks.md)
- [Leads and exceptions of names and permissions](leads-names.md)
- [Leads in the operator's tools](leads-operator.md)
- [Leads on removing, cloning and freezing](leads-commands.md)
- [Leads on vendors and on copies](leads-vendors-and-copies.md)
- [Leads in planning, the journal and the simulator](leads-planning.md)

## Bugs

[`bugs/`](bugs/) has a file for each bug, with how it showed, its cause and its fix. [The known issues](../docs/reference/known-issues.md) list those that are open. The letter of an id gives the bug's area.

| Letter | Area |
| --- | --- |
| A | Appends, and the size that the kernel has for a file |
| B | Outages and throttling of the bucket |
| C | The Go client |
| D | Commands that remove, clone, freeze and repair |
| E | Membership: joins, drains, stops and the planner |
| F | The mount and the Go client, as testers of 0.4.0 found them |
| G | What testers of 0.5.0 found in its use of stores, clocks, names and tools |
| H | The SMB and NFS gateways |
| I | Import and export |
| J | The journal and its disks |
| K | A mount's processes, and calls that outlive them or their callers |
| L | Locks, and files that are held open |
| M | Mappings |
| N | Names and folders |
| O | Operators' commands, such as salvage, restore and import |
| P | Projects and policies |
| Q | Quotas, vendors, slowings and the audit log |
| R | Backup, restore, salvage and earlier releases |
| S | Permissions and credentials |
| T | Tiering: flushes, compaction and caches |
| U | Limits of the kernel and of FUSE |
| V | Stalls of the cluster, and its alerts |
| W | Immutable files |
| X | Faults that the journal or a page had admitted without listing them |
| Y | Promises and checks that had been eased |
