# What the checks gave on release 0.6.0

All ran on one virtual machine of 32 cores with Linux 7.3, each once, on three to ten cores, while other checks kept the rest busy. The code is 8b9c7970 unless a row says otherwise. Later commits change one message of `status`, and tests and docs.
[The outside check of the promises](promise-check-of-0.6.0.md) and [the figures](figures-of-0.6.0.md) have their own files.

| Check | Result |
| --- | --- |
| An hour's soak | **It failed its rule on growth,** for one node. See below. |
| `hard-cases` and `full-journal` | They passed, with 4.3 GB of frames read back. |
| From 6 to 60 nodes, with an owner paused for 20 s | Every gate held, and the longest call took 7.5 s. It had only 100 clients and 50,000 files, on five cores. |
| `bench drain` with three crashes | Every gate held. It drained 4 GB, and not 200, in 63 s. |
| `upgrade`, `upgrade-night` and `upgrade-calm` from 0.5.0 | They passed, with longest stalls of 3.3, 3.4 and 0.9 s. The last had a stall of 1.6 s outside the window that it judges. |
| The manual's upgrade by hand, and its installation from the `.deb` | They passed. The installation ran in a chroot, and under systemd only on b313bf27. |
| The README's render night, in a clean clone | Every gate held, in 181 s on five cores. |
| pjdfstest and fsx | All 8,827 tests passed, and so did 20,000 operations without mappings. The xfstests were not repeated. |
| The simulator | All 400 new seeds from 860001 passed. |
| The costly tests | Nine passed, and [X61](bugs/X61-unseen-appends-stall-beside-sendfile.md) failed, as it does on 0.5.0. Those of gateways and of nfsd's gate were not run. |
| `check watch` in emulated guests | It [mostly fails](leads-0.6.0.md#stalls) on the limit of 10 s, and so does 0.5.0. On b313bf27 it also found N43. |

## The soak

Seed 913512435 made 223 faults and 151 resizes, with its files in memory. All 33 million calls of render night and 625,388 recorded ones were right, and the longest stall was 4.3 s. But two of its 20 figures passed their limits.

| Median in each sixth | 1 | 2 | 3 | 4 | 5 | 6 | late | limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Descriptors of `n3` | 208 | 240 | 255 | 191 | 375 | 401 | **382** | 298 |
| Goroutines of `n3` | 1,052 | 1,045 | 1,059 | 1,081 | 1,298 | 1,331 | **1,298** | 1,274 |
| Live heap of `n3`, MiB | 94 | 100 | 104 | 104 | 108 | 99 | 103 | 128 |
| Live heap of `n0`, MiB | 95 | 99 | 102 | 108 | 107 | 105 | 106 | 130 |

Its profiles show no leak of goroutines: `n3` had 394 after 20 minutes, and 388 at the end. The late profile of `n0` has 120 connections to the bucket, and the early one next to none. So many would explain both rises, at two goroutines and one descriptor each.
That is a guess, since the soak keeps neither its samples nor a list of descriptors. [A soak of 0.4.0](results-of-0.4.0.md#the-soaks) failed in a like way. We did not change the rule or repeat the run.

## The regression cases

A tester, a model, ran all 284 scripts that earlier testers had left, on b313bf27. Of those, 266 passed, 13 showed their bug, and 5 could not be staged, one of them only under load. They ran again on 91e0b8ee, and 42 about closes, publishing and salvage passed once more on 8b9c7970.

- **Those that show their bug** are G9, G10, G12, G13, U1 to U4, U7, U8 and F10, which are known issues, and two limits of Samba that the manual states. F10 passed on 0.5.0, and is the price of publishing no half-written file. U7 has [become more frequent](bugs/U7-a-walk-detaches-mounts.md).
- **V9** passed in the first run, with a longest call of 8.2 s, and failed in the second, with all its cores full.
- **Four can no longer be staged,** since they need a mount of 0.3.0. They are about its ACLs, handles, temporary files and publications, and pass with a mount of 0.5.0.
- **The case of T5** passed in 793 s, and ran out of time after 908 in the second run.
- **The case of O1** passed, and then twice failed in its set-up. It gives the last node 0.8 s to refuse an old journal. A copy that kept its logs showed that node refusing rightly but later, in two runs of 0.5.0. No run had a wrong byte.
