# E201: a pod writes to a read-only volume, and set-user-ID programs give it root

**Found by** a tester, a model, who checked what the driver assumes of container runtimes.

**How it showed.** A pod overwrote and deleted the files of a volume with `mountOptions: [ro]` or `ReadOnlyMany`. A pod of user 1000 ran a set-user-ID program as root, read a device, and ran programs from a `noexec` volume.

**Cause.** The driver set those limits only on its bind mount. runc remounts its copy with the options that the kubelet has passed on, which clears the rest. Before 1.2 it does so only for a pod's own `readOnly`.

**Fix.** Each set of limits gets a mount of its own, which keeps to them whatever the flags.

| Limit | How |
| --- | --- |
| `ro` | The superblock is read-only, and the client refuses changes too. |
| `nosuid` | No reply shows a file's set-id bits or capabilities. The owner still clears them on a write. |
| `nodev` | Each device has the number 0, which no driver has. |
| `noexec` | The open of a program fails with EACCES. |

The modes and numbers are changed where every reply leaves, in `fusedev/confinement.go`. `shoal mount --for-containers` does the same for plain containers.

**What failed.** To lock the flags in a user namespace works with runc 1.4, but runc 1.1.5 then starts no pod with a `readOnly` volume. A superblock that belongs to another user namespace has no devices or set-id programs, but FUSE then lets in no process from outside it.
To refuse to start a set-id program would have stopped those that work without the bit.
Our first version hung the start of such a program for good. The mount waits until the kernel has a file's mode, and was waiting for the hidden bits. The Go test found that.

**Cost.** A host whose pods use one credential both to read and to write has two mounts, each with its memory. A copy that a pod makes has no set-id bits, capabilities or devices' numbers, and its `chmod g+w` drops the bits.

**What remains.** FUSE is not told that a mapping is executable. So once a runtime has cleared `noexec`, the loader can map a library, or a program that it is given as an argument.

**Test.** `csidriver.TestAVolumesLimitsHoldWhateverTheFlagsOfItsBindMount`. The finder's steps also pass under runc 1.1.5 and 1.3.0.
