# O201: `find` in a mount sent `xargs` to the machine's own files

**Found by** a tester, a model.

**How it showed.** `shoal find /mnt/shoal/tmp --older 90d -0 | xargs -0 rm -f` deleted the machine's own `/tmp/notes.txt`, kept the tree's, and exited with 0.

**Cause.** `find`, `du` and `watch` took a path in a mount, and printed paths from the tree's root. That was documented, beside a flag that was meant for `xargs`.

**Fix.** Each printed path begins with the path as it was typed, as in find(1). `cli.spelling` does that for lines, JSON, Parquet and errors.
`--older` also printed an old folder with new contents, which a deletion would have taken whole. It now matches no folder.

**Options.** To change only the paths that lead into a mount needed a second answer from `locate`, and would still have been wrong for a relative path in the mount's top, which reads like one from the root.
To print a folder once all below it has proved old needs memory for each candidate, and cannot work with `--share`, where no machine sees a whole subtree.

**Cost.** Scripts that gave a path in a mount and read paths from the root must give the latter. `--older` cannot find old empty folders.

**Tests.** `walk.txtar` compares six spellings with GNU's `find`, and has an old folder with a new file. `watch.txtar` watches a path in a mount.
