# Leads that testers of 0.6.0 left open

Testers, all models, tried the new features on real processes. Their losses and wrong answers are fixed, or are [known issues](../docs/reference/known-issues.md). These were seen once, or are small, and nobody has traced them. The machine's load was often 200 to 400 on 32 cores.

## Stalls

- A `create` waited over 66 s while its node answered, in a draft of a test of truncations beside long writes. The nodes logged nothing. It did not show again in 220 s of truncations, long writes, removals and creates from two mounts: the longest of 8,594 creates took 0.6 s.
- A clone of a busy tree of 2,200 files neither ended nor failed in 150 s, at a load of 45. A smaller one failed cleanly.
- In an emulated guest with Linux 6.12, whose two processors were full, the longest stalls of `shoal check watch` were 24, 7 and 40 s, in turn with 0.5.0's 5, 14 and 23. On Linux 6.1 they were 28 and 11. A starved Go client counts as far once its quickest answer takes 10 ms, and then fetches ahead, which adds work. A build without that gave 12 and 11 s.
- A killed job took 6.28 s to end, where 6.2 is promised.
- A rolling restart of six nodes took over 150 s. One idle node took 20 s, and 18 on 0.5.0.

## Nodes

- One node's descriptors [grew by half in the soak](results-of-0.6.0.md#the-soak). The soak should keep a list of them beside its profiles.

## The mount

- In that guest, a mount once logged at its unmount that its serving process had panicked, with no trace.
- One read under a lock came back short across a cut of 13 s. It had probably lost the lock.

## Kubernetes

- A volume cannot be idmapped, so pods with `hostUsers: false` probably cannot start.
