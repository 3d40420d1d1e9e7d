# A driver for Kubernetes

## The problem
A model that tried Shoal as a studio would put a mount in a pod of its own. Killing that pod left a job's open file with ENOTCONN for good. A small append under `--save-on-close` took 5.1 ms in place of 0.09, since a mount
[sees only the calls](../docs/reference/posix.md#calls-that-a-mount-cannot-see) of its own PID namespace. So a mount must be the host's in three ways: its processes, its control group and its program.

## Where the mounts live

| option | verdict |
| --- | --- |
| In the driver's pod | Each upgrade of the driver ends every job's files. |
| A pod for each mount, which hands the FUSE device to its successor | It needs rights in the API, and a second keeper. An eviction or a drain can still end it before the jobs. |
| A mount for each pod | It is simple, and a pod's memory could pay for it. But eight jobs on a host would fetch each texture eight times, and each would start cold. |
| A package and `/etc/fstab` on each host, with `hostPath` | It works, and is in the manual. But one credential serves all, and `hostPath` is barred wherever pods are not trusted. |
| **A service of the host for each credential** | Chosen, and the only one that was built. [`shoal mount --detach`](systemd-store.md) already makes one, if it runs in systemd's namespaces. |

So the driver enters the mount and network namespaces of process 1, by `setns` on a locked thread and an `exec`. Its image is then one file, and it needs no propagation of mounts. It copies itself to the host, since
a keeper starts its successors from a path. A host without systemd would kill the mounts with the pod's control group, so the manifest asks for `/run/systemd/system`, and the pod does not start there.

The driver notes only each target's folder. A mount's name is a digest of the credential and the flags, and the table of mounts says what is bound. A serial would have been no name, since anybody can copy a certificate.

## Why not `k8s.io/mount-utils`
It was the plan. But it binds by running `mount` with a path, and the driver is root on the host while a pod can turn any name into a link between a check and that call. `openat2`, `open_tree`, `mount_setattr` and `move_mount` have no such gap,
and no moment at which a read-only volume is writable. Its clean-up also calls `stat` on the target, which waits while the cluster is away.

## When a mount's credential changes
The name of a mount stood for its credential, and [`remount --credential`](replacing-a-credential.md) broke that. A tester, a model, found three ways.

| what happened | now |
| --- | --- |
| After a rotation on the host, a new pod with the revoked secret was bound to the mount that had the new one. | The mount makes the file `replaced` before it switches. The driver passes over such a mount, to the digest of its digest. |
| With no folder, `remount --credential` gave the farm's credential to a contractor's mount too, which then outlived its revocation. | It leaves out the driver's mounts. |
| User 0 in any pod could restart the shared mount, and give it a credential that soon ended. | Every mount refuses a caller in a PID namespace below its own, unless that has `CAP_SYS_ADMIN` over the machine. |

Refusing all replacements would have been shorter, but a long job could then not outlast its credential. Trying each pod's secret on the cluster would still bind it to a mount that ignores a later revocation.
A restart that is refused leaves the file, which costs only a second mount. A pod with `hostPID` is not told from the host, and its user 0 can signal the mount anyway.

## What a tester's leads came to

| what happened | cause | now |
| --- | --- | --- |
| A target was published again for another folder, and kept the old one. | Only its limits were compared. The table of mounts cannot tell either, since it follows renames, and a restarted kubelet asks for the old name. | A file in `targets/` has the folder that was asked for, and any other gets `AlreadyExists`. |
| A revoked secret was published, and so was that of a removed project. | The driver only opened the folder. The mount's leases outlast a revocation by seconds, and its root can be opened after it has been removed. | The driver first reads `system.shoal.confirm`, for which the mount always asks the root's owner. |
| Wrong flags passed the driver's start. | They were only parsed. | Their values are checked too. The host's disks are not, since a driver that does not start lets no pod end. |
| With `--metrics-listen`, a second credential could not mount. | The first mount had the port. | The second serves it once it is free, as any unattended mount does. |

The second row could also fail `TestAVolumeGetsOnlyWhatItsSecretAndItsFolderAllow` by chance. It waits until a listing is refused, which asks a node, and then expected that of a bind, which a lease could still answer.
A client of the driver's own could have asked as well. But that takes a handshake for each pod, and an `--addr` that still answers, where a mount knows all the nodes.

## What is left out
- **A controller.** A farm shares folders that exist. Nothing is provisioned.
- **Staging.** The kubelet stages each volume, and not inline ones. What is shared here is the credential.
- **A new credential for running pods** (`requiresRepublish`). Two secrets can hold one credential, so a change of one would replace the other's, and back. New pods get a new mount, and render pods are short.

## What it costs

| | before | after |
| --- | --- | --- |
| the stripped program | 52.3 MB | 54.7 MB |
| packages' initialisation, by `GODEBUG=inittrace=1`, one run | 6.6 ms | 7.0 ms |
| memory of `shoal version` | 29.0 MB | 30.3 MB |
| the first build with gRPC and the specification | | 31 CPU-seconds, with the link |
| installing `csi-sanity`, beside the linter | | 41 CPU-seconds |

A second program would have saved that, but the driver must carry the first anyway.

## Results
`csi-sanity` 5.7.0 passes 3 tests of the identity service and 10 of the node. Three of those get their volume from a controller, so the test supplies one that hands out a fixed volume. The other 18 node tests are for
capabilities that the driver does not claim. We first gave that controller's socket to all the tests, and the identity tests failed, since they ask the controller.

`TestJobsKeepTheirFilesAndLocksWhileTheDriverIsKilledAndUpgraded` has two hosts, each with its own process 1. It has no systemd, so it does not show that a mount leaves the pod's control group.

That was shown once, by a model, with Kubernetes 1.34.3 from conda-forge. The kubelet, containerd 1.6.20 and systemd 252 ran in an emulated guest on Linux 6.12, and the control plane and three nodes outside it.
buildah made the image from the `Containerfile`, and the registrar 2.15.0 was built from its source. The gate `PodTopologyLabelsAdmission` was on, as it is by default from 1.35, and the mount got its host's zone.
Only the cluster's address was changed in the manifests, and the example job ran. Then a pod held a lock and a removed file, and appended every 50 ms, through these steps:

1. The driver was killed.
2. Its pod was deleted.
3. The DaemonSet got a new image. The mount's server then ran the new release.
4. The kubelet and containerd were restarted.
5. Both of the mount's processes were killed.

After each step a mount outside the guest saw new lines, and could not take the lock. All 1,193 lines were there once, and the slowest append took 0.75 s. The pod's `fsGroup` changed no file.

A project's credential gave its pod that project alone, and a link to `/etc` as the folder was refused in the pod's events. With the nodes frozen, a pod was deleted in 8 s. One with a `subPath` stayed until they woke. The kubelet
looks at that path itself, which is the likely cause.

The test of a volume that is asked for while the cluster is away first waited for `ls` to hang, and took that for the end of the leases. One run in twelve published the volume, rightly, from a lease on the name that still ran.
Another mount now makes that folder.
