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

The second run first showed no gain at all. The simulator's test gave the client a name, and a mount kept names only for folders.
