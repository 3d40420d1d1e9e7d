# Typed paths

Eleven commands take a path in the tree. People type it as their shell sees it, or from the tree's root, and the manual allows both. [D1](bugs/D1-a-command-takes-another-path.md) showed what a wrong guess between the two costs.

## The rule

`ops/locate` opens each folder on the way with `O_PATH`, so the kernel resolves links, dots and mounts. If that ends in a mount of Shoal, the mount's table gives a path from the root.
The cluster is then asked for that folder with the command's credential, and must give the inode number that the kernel has. A path that meets no mount starts at the root.

A path is refused if it leaves a mount again, or if the root also has the name by which it enters the mount. So is a relative path that names something on the local disk.
`shoal:` before a path turns the kernel's reading off, so that each refusal has a way out.

## What lost

None of these was built.

| Option | Why not |
| --- | --- |
| Refuse every relative path | Absolute ones went wrong too, in a project's mount and below another file system. |
| Compare the mount's credential with the command's, as `shoal rm` did | An operator's credential is never a mount's. It also says nothing of a bind mount whose folder another worker has moved. |
| A new attribute in which a mount names its root | Mounts of earlier releases lack it. They all show inode numbers. |
| Take whichever reading exists | The meaning of `shoal rm` would then depend on what it has removed before. |

`import` and `export` use the rule too, and then refuse a path through a mount, as they always have. Their shares run on several machines, and one without that mount would make a new folder.

## What the test found

In the first version `shoal immutable` no longer refused a link that had no final slash. The test of all commands caught that.
A tester, a model, then found that a working folder which the user may not search passed for one outside the mounts, so `shoal rm textures` took the root's. That is now refused (`locate.TestAWorkingFolderThatCannotBeSearchedIsNotTakenForALocalOne`).
We had also expected the working folder's path to be stale after another worker has moved it. In the one run that tried it, the kernel had the new path, and the commands acted on the right folder.

## Details as of 0.6.0

A symbolic link at the end of a path is never followed, with a final slash or without. `rm` and `clone` take the link itself if there is no slash. In a path from the root, no link is followed at all.

A command refuses a path, and says what to write instead, in these cases.

- It begins like a URL, as `s3://vendor` does. This holds for local paths too, in every command.
- It could mean two places. `textures` in a shot's folder does if the root has a `textures` too, so write `./textures`.
- It is in a mount of another cluster, or in one that has another root than the command's credential.
- It leads through a mount and out again, by a link or into another file system that is mounted there.
- It is relative, and begins with something in a working folder that is in no mount.
- It is inside a mount, and the command is `import` or `export`. Their shares may run on machines without that mount.
