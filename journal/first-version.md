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

## What went wrong on the way

- The first run through mounts stalled for 21 s. The mount waited for readers of a texture that had only been renamed
  over, and counted other mounts' readers too.
- Two mounts could both win one rename, and a directory that another mount had moved gave ESTALE. Render night saw
  neither. The history checker saw both within a minute, with no fault injected.
- One early run of pjdfstest passed for the wrong reason. It went to the local disk, because the cluster
  had failed to start and the empty mount folder was still there.
