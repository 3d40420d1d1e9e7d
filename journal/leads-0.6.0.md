# Leads that testers of 0.6.0 left open

Testers, all models, tried the new features on real processes. Their losses and wrong answers are fixed, or are [known issues](../docs/reference/known-issues.md). These were seen once, or are small, and nobody has traced them. The machine's load was often 200 to 400 on 32 cores.

## Stalls

- A `create` waited over 66 s while its node answered, in a draft of a test of truncations beside long writes. The nodes logged nothing. It did not show again in 220 s of truncations, long writes, removals and creates from two mounts: the longest of 8,594 creates took 0.6 s.
- A clone of a busy tree of 2,200 files neither ended nor failed in 150 s, at a load of 45. A smaller one failed cleanly.
- In an emulated guest with Linux 6.12, `shoal check watch` failed both of its runs, with stalls of 14.4 and 10.8 s. Release 0.5.0 passed both, with 7.0 and 9.7 s. It needs a quiet machine.
- A killed job took 6.28 s to end, where 6.2 is promised.
- A rolling restart of six nodes took over 150 s. One idle node took 20 s, and 18 on 0.5.0.

## The mount

- In that guest, a mount once logged at its unmount that its serving process had panicked, with no trace.
- One read under a lock came back short across a cut of 13 s. It had probably lost the lock.

## Kubernetes

- A volume cannot be idmapped, so pods with `hostUsers: false` probably cannot start.
