# O210: `snapshot diff` called a published file removed

**Found by** a tester of the operator's tools, a model.

**How it showed.** After `rm -r cur; mv next cur`, a rewritten `next/scene.usd` was listed only as `- /cur/scene.usd`. A mirror that followed the diff would have deleted it.

**Cause.** A folder that has moved is not listed, so nothing answered the old folder's removed name. The file's own change was then dropped, since its path already had one. The checker of snapshots excuses all below a moved folder.

**Fix.** Below a folder whose place another has taken, each removed or added path is looked up in the other snapshot. If it is there, it is modified.

**Cost.** One request for each such path.

**Tests.** `snapdiff.TestADiffIsTrueOfFoldersThatTakeEachOthersPlaces` compares 39 diffs of a seeded tree with its contents.
