# The studio's whole peak

## The questions

The brief's peak is 4,000 clients, 25 GB/s of reads, 300,000 metadata operations a second and 1 GB/s of frames, all at once. [The best so far](separate-machines.md#the-studios-peak) was 5.8 GB/s, from the nodes' memory, with even traffic.
One machine cannot answer these, since its nodes share one disk and one set of processors.

1. From 6 nodes to 24, do reads from the cache disks, look-ups and frames grow in proportion, and at what share of bare TCP? How many cores does a node need for a full link?
2. If they do, can 96 nodes carry the whole peak for five minutes, through the drain of a quarter of them and a crash?

## The method

`shoal bench hot-set` is new, because `cached-read` was too kind: each machine read only its own files, evenly, and few enough for the nodes' memory. Now all machines read one set of files of 16 MiB.
A quarter of the visits follow a Zipf law, and the rest go anywhere. A visit opens a file, and reads 4 MiB in order or, one time in four, 32 tiles. Every byte is checked.
