# A journal's disk that another program fills

## The problem
A tester, a model, filled the journals' disks from outside. Each node exited at its next write that needed a new block. One zone's disks cost 3 s. With all of them full, service stopped until an operator had freed space and started the nodes.
A log that runs away on every machine at once does just that. The journal's limit [already followed the disk](volume.md#a-failed-sync-and-a-full-disk), but only as far as the free space that it had last seen was still there.

## Options

| option | verdict |
| --- | --- |
| Wait for space, and count as a disk that hangs | The node lives, but a trim is a write too. So with all disks full nothing is freed, and service still stops. |
| One file of ballast, which is given back when a write fails | The other program is still trying, and takes the blocks first. |
| Allocate the whole journal at the start | It keeps the full size, but three nodes on one machine take 14 GiB at once, and a small root disk is filled by the journal itself. |
| Spare files that are used only after a failure | The active file must then be left with a failed write at its end, which recovery has never had to read. |
| **Reserve the blocks of the next 128 files** | Chosen, and the only one that was built. |

The janitor makes the next files empty, under their final names, with `fallocate` and `FALLOC_FL_KEEP_SIZE`. No write changes, and nothing is renamed, which could itself need a block. The limit counts those files as room.
When the disk fills, the limit falls to what the journal has, writers slow down, and flushes free files that are used again. 0.5.0 takes an empty file for one that was being made, so a node can go back.

## Details that matter
- **A file's last record overhangs it,** by up to 1 MiB, so each has that much more. Recycling used to cut the overhang off, which would give it to the other program.
- **Why 128.** They hold twice what can be queued before the janitor looks. A volume can [live in 24](bugs/V206-a-small-journal-disk-that-fills.md), since its files do not shrink with its limit.
- **Past those 24, the reservation leaves at least as much free as it holds unused.**
- **A local cluster reserves nothing,** since sixty nodes share one disk there.

## Results
Three real nodes, with the default journal of 4 GiB, ran as an ordinary user on file systems of 6 GiB. Root filled all three, and kept trying. A mount then wrote 120 frames of 20 MiB, and one node was killed and started on its full disk meanwhile.

| program | file system | result |
| --- | --- | --- |
| before | ext4 | All three nodes exited, and no frame was written. |
| after | ext4, XFS | No node exited. The limit fell to 0.9 GiB, every frame read back right, and `fsck` was clean. The slowest write took 3.0 s, which is what a crash costs. |
| after | btrfs | Two nodes exited, as before. |

A synced append takes as long in reserved blocks as in a file that grows: 0.90 against 0.87 ms for 4 KiB, and 2.96 against 3.05 ms for 1 MiB. Those are medians of alternating runs on ext4, on a busy machine.

## What is left
- A file system that copies what it overwrites, such as btrfs or ZFS, keeps no such promise. Nor does a thinly provisioned volume. The node then exits and says why, as before.
- A header of over 64 KiB can still overhang its file's blocks. The volume then gives up a spare file and tries again.
- Only the node's log says that the disk is crowded. `status` and the alerts see a smaller journal.
