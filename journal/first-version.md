# The first whole version

The tag `first-version` is commit `45dd56a89ea7c3b627fc873054c71ca3b8a4591a`. Later versions are measured against it.

These are single runs from a clean clone, on a 32-core virtual machine (Linux 7.3) that other work kept at a load of 35 to
70. They show that the gates held. The ratios are too noisy to compare with anything: run both commits alternately on a
quiet machine. Frames were scaled down to 1 to 2.5 MB. Each run had four mounts and went through 6 -> 12 -> 6 nodes.

| `go run ./cmd/shoal bench render-night` | tasks a second | steady p99 | growing | node down | shrinking | longest call | tasks per CPU-second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it is | 16 | 589 ms | 0.98× | | 1.51× | 486 ms | 4.43 |
| `--kill` | 16 | 684 ms | 2.67× | 5.00× | 1.52× | 3.21 s | 4.09 |
| `--kill`, pinned to 2 cores | 4 | 534 ms | 1.51× | 2.79× | 2.46× | 1.01 s | 3.84 |

In all three, nothing was stale, corrupt or lost, no program saw an error, and no call took over 10 s.

| other check | result |
| --- | --- |
| `maketx` publishes an 8 MB texture on one mount | 3.1 and 5.0 s, against 0.4 s on the local disk |
| Blender 3.4 renders with it on another, before and after a republish | mean colour (1.00, 0.00, 0.00), then (0.00, 0.00, 1.00) |
| `cp -a` of Go's source tree, and `diff -r` on another mount | equal; the copy took 102 s |
| `dev down`, every cache deleted, `dev up` | all 11,481 files have the same SHA-256 |
| the benchmark with revocation left out | fails as stale (`TestRenderNightFailsAsStaleWithoutRevocation`) |

With 4,000 clients on separate machines this version did not hold the 10 s gate. [Resizing](resizing.md) has those runs.

## Measured against it

These are the runs behind [the comparison](figures-of-earlier-releases.md#against-the-first-version), in their order. "Host" is how long the
cores waited for the host, as a share of the time that they ran.

| commit | host | steady p99, ms | growing | at 12 nodes | shrinking | longest call, ms | tasks per CPU-second | back to back, tasks/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `45dd56a` | 28% | 1,075 | 0.86× | 0.75× | 2.61× | 903 | 1.74 | 14.5 |
| `37a33c6` | 9% | 965 | 1.18× | 0.78× | 1.19× | 215 | 2.52 | 62.8 |
| `45dd56a` | 0.1% | 878 | 0.90× | 0.67× | 1.63× | 208 | 2.61 | 31.2 |
| `37a33c6` | 0.2% | 635 | 1.01× | 0.81× | 0.90× | 219 | 3.35 | 54.9 |
| `45dd56a` | 0.2% | 904 | 0.88× | 0.75× | 1.03× | 207 | 2.44 | 27.8 |
| `37a33c6` | 0.1% | 577 | 1.05× | 0.97× | 1.01× | 205 | 3.36 | 54.5 |
| `45dd56a` | 0.1% | 917 | 0.84× | 0.93× | 0.96× | 206 | 2.56 | 26.4 |
| `37a33c6` | 0.2% | 594 | 1.14× | 1.15× | 3.64× | 233 | 3.10 | 56.5 |
| `45dd56a` | 0.3% | 876 | 0.97× | 0.85× | 1.02× | 204 | 2.47 | 32.7 |
| `37a33c6` | 0.2% | 612 | 0.98× | 0.91× | 1.12× | 213 | 3.31 | 48.0 |

- The gain is nearly all in starting a job, whose median fell from 221 to 48 ms. Textures went from 86 to 72 ms, and reading a fresh
  frame from 15 to 7. Writing a frame did not move: 84 and 81 ms. Back to back it rose from 99 to 137 ms, at twice the rate.
- The first version's growing ratio is under 1 in every run. Its caches were probably still filling in the steady phase, which would
  flatter it. A longer warm-up was not tried.
- In the run of 3.64×, no call took over 203 ms while shrinking, and the p99 handoff pause was 4 ms. The p99 of writing a frame, over the
  whole run, was 968 ms, against 172 to 238 in the other three quiet runs. So many writes were each a little slow. All journals share
  one disk with the bucket, but that disk was not watched.
- In the first run of `37a33c6` the shrinking window closed at its limit, with caches not yet counted as warm.
- The longest call is usually a read, and about the 200 ms that the bucket may take.
- The default journal of a local cluster grew from 512 MiB to 2 GiB between the commits, so both were given 2 GiB.
- Four mounts and twelve nodes do not show what was done for [4,000 clients](resizing.md).

## What went wrong on the way

- The first run through mounts stalled for 21 s. The mount waited for readers of a texture that had only been renamed
  over, and counted other mounts' readers too.
- Two mounts could both win one rename, and a directory that another mount had moved gave ESTALE. Render night saw
  neither. The history checker saw both within a minute, with no fault injected.
- One early run of pjdfstest passed for the wrong reason. It went to the local disk, because the cluster
  had failed to start and the empty mount folder was still there.
