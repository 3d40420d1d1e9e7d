# E210: after one eviction, a host never starts a pod with that secret again

**Found by** a tester, a model.

**How it showed.** An operator evicted the driver's mount, and its pod was deleted. Each new pod with that secret was refused for good. A revoked secret's mount stayed too, with its credential's file.

**Cause.** Each refusal counted as a use, and the kubelet repeats sooner than `--keep-idle`.

**Fix.** Only a bind counts. A mount that the nodes refuse keeps its pods, and a new pod gets a new mount. If the nodes refuse that too, the pod gets the refusal.

**A second fault.** The test then failed on crowded cores in 2 of about 5 runs. A revoked secret gave `PermissionDenied` only while one of its old mounts came first in the order of names, and `Unavailable` once that had been dropped.
The driver now finds the refusal in the new mount's output, since every failed command exits with 1. The test ends with that case.

**Test.** `csidriver.TestNewPodsStartAfterAnEvictionAndARefusedMountIsDropped`.
