# Frame bursts into one directory

## The problem

A file is born on its directory's shard, which makes create, rename and unlink one commit. It also sends a whole shot
through one owner and three volumes. On 12 nodes whose journals each wrote 20 MB/s, a burst into one directory ran at
19 MB/s, and the same burst into 256 directories at about 70.

An inode never changes shard, so the choice is made at create, when nothing is known of the file's size.

## Options

**Stay.** Every file is born with its directory.

**Watch the data** (commit a36e6ee, removed by f08cc63). A shard that takes over 8 MiB in a second sends new files to
random shards for the next 5 s.

**Forecast** (commit f08cc63, kept). The client marks a create as small once it has closed 4 files of up to 256 KiB in a
row in that directory, or 64 since a large one. Those always stay. Of the others, a directory keeps 8 at once and 2 a
second, and sends the rest to random shards.

**Move only the data.** Not built; this is reasoning. The inode would stay, and the bytes of a large file would go to
another shard's log. That needs no guess. But each write would need two commits in sequence, the bytes and then the size
and version, so a frame's 200 writes would pay what its create and rename pay now. The directory's owner would still see
every write. One shard could trim its log only on another's word, which reaches into flushing, takeover and repair.

## Measurements

One machine with 32 cores, which other work kept at a load of 25 to 70. Three runs of each, alternately, on 8 Go clients.

`shoal bench burst --nodes 12 --clients 8 --disk-bandwidth 20MB --bytes 900MB --frame-size 2MB-5MB`, in MB/s. Three
copies on 12 such journals allow 80.

| | stay | watch | forecast | stay, in 256 directories |
| --- | --- | --- | --- | --- |
| `--writers 256`: all files exist before any data | 20, 19, 19 | 19, 20, 19 | 63, 66, 58 | 66, 72, 69 |
| `--writers 64`: a quarter of them do | | 36, 39, 35 | 67, 64, 70 | |

`shoal bench WORKLOAD --clients 8 --duration 3s`, in files a second, with the server operations for each file. Those
count a second shard's part, and do not depend on the machine's load.

| | stay | watch | forecast |
| --- | --- | --- | --- |
| `create` | 450, 338, 378 (3.0) | 378, 306, 364 (3.0) | 326, 303, 394 (3.0) |
| `create-own` | 6,781, 6,423, 5,067 (3.0) | 8,406, 5,278, 5,375 (3.0) | 6,397, 6,083, 5,861 (3.0) |
| `create-shared` | 4,773, 4,852, 4,642 (3.0) | 3,275, 3,075, 2,224 (6.0) | 5,141, 4,773, 2,502 (3.0) |

`shoal bench render-night --clients 8 --peak 0 --shots 2`, with few enough shots that frames do spread. Waits are in ms.

| | stay | watch | forecast |
| --- | --- | --- | --- |
| `--rate 8 --frame-size 2MB-5MB`, median | 338, 396, 388 | 259, 312, 406 | 260, 465, 403 |
| p99, of about 120 tasks | 772, 1,020, 2,420 | 963, 760, 867 | 1,210, 1,410, 3,220 |
| `--part frames --rate 20 --frame-size 1MB-2MB`, p99 | 146, 73, 126 | | 74, 72, 6,090 |
| the same with `300KB-1MB`, median | 22, 21, 19, 36, 18 | | 20, 18, 20, 24, 18 |
| p99 | 103, 62, 57, 289, 62 | | 40, 36, 50, 199, 47 |
| tasks per CPU-second | 17.5, 16.5, 18.4, 17.6, 18.7 | | 15.3, 16.0, 18.3, 16.8, 17.9 |

The forecast's tails in the first two sets are worse, and the run with 6 s is not explained. The five further pairs were
run to find it, and did not. The shared disk is the suspect, since it also gave "stay" 2.4 s. This wants a quiet machine.

## Why the forecast

Watching fails twice. It is blind at the start of a burst, and a burst of one frame from each client is all start. And
4 KiB files, written fast enough, are heavy data too, so it doubled their cost. The forecast comes within about a tenth of
what many directories get, and small files cause the same work as before.

A rule in the owner alone was thought through and dropped. Counting empty files spreads every `touch` loop. Counting each
client's creates spreads an unpacked archive until its client has proved fast. Only the client sees a file closed.

## What it costs

- A file that was sent away takes two phases to create, rename and unlink, and a second request at its first look-up.
  That was about 5% more CPU on frames of under 1 MB.
- Many clients that each put one small file in a directory at once look like a burst, and pay that too.
- A client that makes empty placeholders, closes them and fills them later is taken to make small files.
- Up to 8 large files made together, or 2 a second, share one shard, however large they grow.
- Shards are drawn at random, so some journals get more than others, and the fullest sets the burst's end.

## Details as of 0.6.0

A file is born on its folder's shard. Past 8 new files at once, or 2 a second, the rest go to random shards, unless
their client has been making only small files there, or is alone there and closes each file before it makes the next. Nothing needs setting. The journal has
the alternatives, and the cases that this misjudges.

A client that has lately written a file of 4 MiB or more has its next files born on another node, if the folder's node commits much more slowly than most.

The forecast now goes by the mean size of the files with each suffix, [for these reasons](spread-files.md).
