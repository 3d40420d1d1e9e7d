# X33: on a cut-off worker, a program named `df` got the root's old attributes

**Open** only as a wait, for a copy of `df` on a network file system.

**Found by** a reviewer of the documents, a model.

**How it showed.** `stat` under the name `df` showed the root's mode from before another worker's `chmod`.

**Cause.** `df` asks for those attributes only to learn the device, and health checks must not hang on it. The mount knew it by its thread's name, which any program can have.

**Fix.** The thread must also run an installed file: `df`, or one that holds all utilities, in a folder named `bin` or below `/usr/lib` (`RunsUtility` in `frontend/mount/thread/name.go`). That prints none of these attributes. Any other program waits for the cluster.

At first only the system's folders counted, and a tester, a model, found that the `df` of another prefix hung. So an unrelated binary that is installed as `bin/df` still passes for it.
A copy in any other folder still hung. Such a file now counts if it has the heading that `df` prints, "Mounted on".

The test of that found an older fault. `df` hung if the root had changed just before the cut, since the path for changing folders came first and asked the cluster.

To refuse the request would need no such list. But by our reading, `df PATH` gives up on a path that it cannot examine.

**Cost.** The mount reads the file of such a copy for each of its requests about the root. A copy that lies in a FUSE or network mount and outside `bin` waits on a cut-off worker, as does one that a mount without root may not trace. Only GNU's was tried.

**Test.** `mount.TestAProgramNamedDFGetsNoOldAttributesInACut`, which failed before. `cli`'s script `projects` shows that the real `df` still returns.

## The look at the program could hang

A tester, a model, noticed that the mount called `statfs` on the program's file system, which asks that one's server. It now finds the type in the caller's table of mounts, and reads only a local file.
`mount.TestTheLookAtAProgramNamedDFAsksNoServer` was seen to fail without that.

Two ways to know a copy elsewhere were reasoned, and not built. A read with a time limit leaves a thread waiting for another FUSE server, and a serving process cannot end or be replaced until that answers. The file's size alone is a guess.
`TestACopyOfDFInAnotherMountReturnsInACut` is marked as expected to fail.
