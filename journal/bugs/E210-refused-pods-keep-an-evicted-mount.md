# E210: after one eviction, a host never starts a pod with that secret again

**Found by** a tester, a model.

**How it showed.** An operator evicted the driver's mount, and its pod was deleted. Each new pod with that secret was refused for good. A revoked secret's mount stayed too, with its credential's file.

**Cause.** Each refusal counted as a use, and the kubelet repeats sooner than `--keep-idle`.

**Fix.** Only a bind counts. A mount that the nodes refuse keeps its pods, and a new pod gets a new mount. If the nodes refuse that too, the pod gets the refusal.

**Test.** `csidriver.TestNewPodsStartAfterAnEvictionAndARefusedMountIsDropped`.
