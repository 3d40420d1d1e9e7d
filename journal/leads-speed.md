# Leads on speed and scale

The authors of each part, all models, left these. None has been followed, and the causes are guesses unless a figure is given.

## Resizing and crowds

- At their [peak on separate machines](separate-machines.md#six-nodes-peak), six nodes store 1.4 times what is written. The suspects are chunks that are flushed while they are written.
- After a large drain, clients spend up to 2.3 s connecting for a cache read. The leavers close all their connections at once, and thousands of packets a second are sent again.
- With 300 nodes, the node that plans sends 30 MB/s of configurations, and was once taken out of service for slow packets.
- Render night's shares all go through the shots in the same order, so few shots are busy at a time, and under 4 GB stays unflushed.
- A client's first task on a large cluster needs a full handshake with each node that it touches. Tickets that any node could resume would save the signatures. A holder also has a goroutine for each node's heartbeats, where one would do.
- A look-up spends 5% of a node's time in the overlay's B-tree, and 3% in reading the clock.
- Changes of listings, batched transactions in a burst, and 4,096 shards by default are not built.

## Writes

- With journals that fill, sixteen writers lost 4 to 19%. A drain under saturation has not been timed.
- A write that waits for admission is sent again whole after a handoff to another node. Small packs, checkpoints and compactions take no flush slot.
- One shard's records take one connection at a time. A replica could put batches from several in order.
- The owner's reply is needless after an early answer, and could go with its next frame. That would save about 3% of a small write's CPU.
- Under `--save-on-close`, changes of modes and times could join the numbered stream, and so could `copy_file_range`.
- A change in a folder that the caller does not own still reads `/proc`, and so does SETATTR.
- A watcher's READDIR fetches a page of 1,024 entries for each request while it has no lease, under the kernel's lock on the folder.

## Reads

- On 32 cores, a default render night does no more tasks for each CPU-second than 0.3.0. Over half of a mount's time goes on [sleeping and waking](mount-requests.md#a-second-try). Try adding a worker only when the last one is about to wait. Backing files add 80 µs to an open.
- The look at `/proc` is 15% of an ordinary tile. It could go if the version's next MiB were pinned for the reader.
- A filling journal flushes chunks that are still being written. Such a chunk is stored twice, and crosses a zone whole for a reader who waits. Below `HighPressure` a flush could leave out the last second.
- A read that a program waits for shares its connection with read-ahead, and so may wait for a quarter of a second or more.
- `fsclient.TestTilesFetchLittleAndFramesFetchAhead` once counted 8 round trips on an overloaded machine, where it allows 6. It then gave 4 or 5 in each of 144 runs. The cause is unknown.
- A clean stop saves no list of hot chunks.
- At a first touch, each small file still takes a message. Immutable metadata needs no lease, but takes one.
- Immutable frames from the bucket have not been timed, and they read ahead only after 6 MiB.

## Snapshots and projects

- One node runs a whole clone or removal, and a clone begins again if its shard moves. No command lists the running jobs. A backup's bytes pass through one machine. Cold reads of a clone go through its owner.
- No seeded simulator has ACLs, or jobs that clone and remove trees. No test covers a salvaged bank.
- The cost of 200 snapshots, and that of projects, have been measured to within 5% only with small frames.
- `df` on a cut-off worker is recognised by its program's name.
- `ops/warm` resolves paths as `fsop.Resolve` does.

## Small faults that testers found

