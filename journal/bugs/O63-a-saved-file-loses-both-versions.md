# A salvage lost both versions of a saved file, and listed nothing

**Found by** the tester of the operator's tools, a model.

**How it showed.** With `--flush-after 4m`, a flushed file was saved as vim does: moved aside, written anew, and the old one removed. The old inode was purged, and its shard flushed. The folder's shard went back to before the save, and the repair removed a name that led nowhere.

**Cause.** [O15](O15-republished-file-vanishes.md) made a purge wait for the folder's checkpoint only after a rename over the file. It took it that an unlink which sticks is what the user asked for, but the changes before that unlink may be lost.

**Fix.** An unlink or an `rmdir` on another shard waits in the same way. The file then has one of its versions, or is listed as in O15.

**Test.** `fsck.TestASavedFileKeepsAVersionOrIsListedThoughItsFolderFlushesLate`.

**Cost.** As in O15, for every such removal: up to 10 s more before the purge, and up to one checkpoint every 10 s for the folder's shard. Those files keep their room while the bucket is down. Not measured.
