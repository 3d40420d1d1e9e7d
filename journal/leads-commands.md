# Leads on removing, cloning and freezing

Testers and reviewers, all models, left these suspicions about 0.4.0.

| Lead | Outcome |
| --- | --- |
| A path in another file system below a mount, or in another cluster's mount, names a folder of the tree. So does a mount's path that the tree has too. | Reproduced by the test of all commands, and fixed with [D1](bugs/D1-a-command-takes-another-path.md). |
| A clone from a bind mount of a deleted snapshot takes a new snapshot of that name. | A tester saw it once. With the fix of D1 it was refused, in one run on real processes. |
| A file with two names keeps `--when-read-only` when it leaves. | Reproduced, and fixed as [D15](bugs/D15-a-link-freezes-a-file-elsewhere.md). |
| A stranger can take an immutable tree apart. | Reproduced, and fixed as [D16](bugs/D16-a-stranger-removes-an-immutable-tree.md). |
| A failed clean-up of a clone is not reported. | Reproduced, and fixed with [D13](bugs/D13-a-refused-clone-leaves-its-tree.md). |
| A runner that counts as dead uses up the room for cut-off workers' files. The endless clone keeps its shard from flushing. | Not tried. Their causes were [D11](bugs/D11-a-runner-counts-as-a-dead-worker.md) and [D9](bugs/D9-a-clone-never-ends-after-a-salvage.md). |
| X71: a large clone never ends under constant resizing, since it begins again whenever its shard moves. | Not repeated. Every clone of the simulator's seeds has ended, but those are small, and meet at most one resize. No large one was tried. |
| `shoal fsck /.snapshots/NAME` gives ENOENT. | Reproduced, and left as it is. It is a clean refusal. |
| A project or a folder for publishing that is cloned back has no quota and no setting. | True by the code, as of `cp -a`. It was not run. The manual now says so. |
