# F53: an empty file on another shard than its folder never gets its close

**Found by** a tester, a model, before 0.6.0 was released.

**How it showed.** Two mounts wrote frames into one folder, each followed by two empty markers. Of the 60 markers, 47 got no `close` in `shoal watch`. Once their writer had ended, a salvage also barred them from being renamed.

**Cause.** A busy folder's files are born on other shards. The client learns the `DataVersion` of the record that prepares such a birth, but the inode got that of the record that finishes it. From 0.6.0 a close counts only for the writes before it, so the owner took this one for a late word. Any write hid the gap.

**Fix.** A file that is born open has the `DataVersion` that its client was told, which is the position in its number.
To let any close finish an empty file was passed over. A late word would then finish one that has been opened again and emptied.

**Test.** `watch.TestAnEmptyFileIsFinishedOnAnyShard` fails without the fix. Its first draft passed, since the files of a lone worker stay with their folder.

**Files from before.** That mended only new births. Another tester, a model, held 30 empty logs open on mounts of 0.5.0 through the nodes' upgrade, and 21 got no `close`.
From 0.7.0 the owner answers such a close with the version that it has, and [the client tells again](F52-a-close-that-nobody-tells-of.md). That needs no guess at a file's age, and costs such a file one more message. `TestAnEmptyFileFromBeforeTheUpgradeIsFinished` failed until then.
A file whose close was ignored before the upgrade to 0.7.0 stays unfinished until it is written again.
