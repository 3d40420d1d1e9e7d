# Slowness that is listed without a test

Testers, all models, measured these on 0.5.0 with real mounts. A test that asserts a speed fails by chance on a busy machine, so [the known issues](../docs/reference/known-issues.md#slowness) list them without marks.

| Id | How to see it | Result | Likely cause |
| --- | --- | --- | --- |
| G9 | With `--save-on-close`, call `fstat` before each small write. A seek to the end, as `maketx` makes, [no longer waits](loaded-commits.md#saving-on-close). | Each write still costs a round trip. | Only the owner knows the times that the writes will give the file. |
| [G10](bugs/G10-cold-reads-out-of-order.md) | Read a cold file of over 4 GiB in pieces of 2 MiB, in no order. | Each chunk waits for the bucket alone. | Only a smaller file is loaded whole on a guess. |
| G12 | Repeat `ls -l` of 20,000 frames, or `du` of 4,800 files in 1,200 folders. | It takes 70 times as long as on a local disk. | The kernel asks the mount about each name. [Kept names](kept-names.md) have since saved one request in three, and [the other two stay](lanes.md). [Polling](polling.md) gained only on an idle machine, and was removed. |
| G13 | Give each entry the group and the mode that it has, one at a time. | It takes 3.7 ms an entry. | Each is two commits. [To spare the second](small-files.md#a-change-of-nothing) gave wrong times. |
| [V9](bugs/V9-growth-under-a-crowd.md#at-the-edge-of-the-cores) | Grow under 4,000 clients while the nodes' cores are over 90% busy. | Calls took 15 s and more, in three runs of three. | The greetings take a quarter of the cores. |

One more [lead](leads-stalls.md) is not listed, since it has not been shown to be a fault. Y15 is one stall of 1.9 s on four crowded cores, where the promise is 10 s.
