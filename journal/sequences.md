# Following a reader from frame to frame

## The problem
Read-ahead stopped at the end of each file, so every cold frame of 30 MB waited for the bucket about three times over: 2.9 frames a second.

## Options
Only the last of each pair was built.

| | |
| --- | --- |
| List the folder and sort it | A listing is in order of hashes, so all of it is needed, and its lease makes every writer of a new frame revoke it. Passes that share a folder would be mixed |
| Foresee the names from the last number in them | Chosen. It takes no lease, and follows steps and reverse play. Files without a number are not followed |
| Fetch into the client | 400 ms of playback is 290 MB, which is more than half of a mount's cache, and would push its textures out |
| Have the nodes fetch | Chosen. The frames wait in the [share](cache-disk.md#shares) of memory for what is about to be read |

Numbered textures are opened in order too, so a sequence counts only once a file has been read half through without a gap.

## What was measured
| 30 MB frames, at 50 to 200 ms a GET | |
| --- | --- |
| 60 frames at 24 a second, under virtual time, where only waits count | none late after the first second |
| 96 frames as fast as a mount reads them, on 32 cores with a load average over 130 | 13 a second, against 2.7 without. Frames that the nodes had played at 10 to 19 |

With the small, full caches of a local cluster, frames that had been loaded ahead pushed out the ones needed next, since their queue evicts its oldest first. A zone's two nodes made that worse.
Thirty cold frames were played through a mount, once each, on four cores of a busy machine. They have 240 chunks.

| | frames a second | GETs |
| --- | --- | --- |
| 0.3.0 | 5.2 | 377 |
| a cache in each zone | 3.4 | 492 |
| and half of the memory for that queue, where there is a disk | 4.7 | 401 |
| and loads that wait until earlier ones have been read, or for 2 s | 13.9 | 263 |
| the same for 1 s, on a busier machine (kept) | 11.0 | 276 |

The first two frames take 0.6 s or more, since a sequence is known only from its second frame. With 2 s, one run in 45 under virtual time had late frames, probably
because a jump left the room to frames that were never read. With 1 s none of 105 had.

The run of 96 frames first showed no gain at all. The simulator's test gave the client a name, and a mount kept names only for folders.

## Frames that have just been flushed
A flush in the middle of a write can leave a layer, which was not put into the caches, so its frame waited for the bucket. Layers are now put there once they are committed.

Six such frames of 30 MB played at 23 to 29 a second in four runs on four cores, with full caches, and no chunk came from the bucket. On a virtual machine of 32 cores they played at 19 and 22, and at 20 and 21 in 0.3.0.
The aim was always 24. The mount's time goes on decrypting, clearing and copying the bytes.

## Details as of 0.6.0

A reader that goes through numbered files of 256 KiB or more, such as `shot.1001.exr`, is followed from file to file, forwards or backwards and in steps of up to ten.
From the second file on, the nodes fetch ahead of it, by up to 24 files or 384 MiB.

## Keeping the next frames in the client
During a render night, a fresh frame of 12 MiB took 23 to 25 ms at the median, but up to 132. In three runs, 31, 0 and 3 of 96 frames missed their time at 24 a second. Fresh frames were not followed at all, so each slow call showed.

A client beside the cluster now fetches up to six frames ahead itself, within a sixth of its cache (`fsclient/playback.go`). The first table's objection was to 400 ms of frames; this is only the near end of that. It begins at the fourth frame, and gains one for each three, so a reader that stops has wasted at most a third of what it read.
It takes an ordinary lease on each such frame, and none on one that is being written with `--save-on-close`. A far client does not do this, since its leases would slow the farm.
