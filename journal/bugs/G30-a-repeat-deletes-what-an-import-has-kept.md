# G30: a repeated import deleted what the first had refused to

**Found by** a tester of [I35](I35-a-missing-mount-empties-its-copy.md)'s last fix, a model.

**How it showed.** A folder's ten frames were on a missing mount, and a job had written ten strays. `import --delete` refused, but copied the strays. The same command then deleted the frames, and succeeded.

**Cause.** The loss was weighed against all that the copy kept, and the import itself had added to that.

**Fix.** An import that finds a folder about to lose most of its files takes the origin from its copy, before it copies anything there. It does so with or without `--delete`. Only `--delete-folders`, or a run that finds nothing lacking, gives it back.
Subfolders count on neither side, since other shares make them without seeing the loss.

**Passed over.** To copy nothing into a refused folder leaves the same hole for a run without `--delete`, which must be able to merge trees. A limit on the number of lost files would not protect small folders.

**Tests.** `transfer.TestStraysThatAnImportHasCopiedDoNotOutweighWhatIsLost`, and `repeatUnconfirmed` in each importing seed of `TestSeeds`. There, runs without the flag fail, are killed and are repeated, and may delete only what a dry run before them would have. The test and four of the five default seeds failed without the fix.

**Cost.** A folder of subfolders that loses its only file now needs the flag. So does the next removal from a folder whose listing has once failed badly.

**The second fix.** A run whose list or pattern hid the lost files could still copy strays without seeing the loss. So could a share that followed a moved or linked file into another's folder.
Now no run adds a file to a copy that keeps its origin without having weighed the whole folder. One that has seen only a part lists both sides first, and takes the origin away if most files are lost or a listing fails. A file that its list names for deletion counts on neither side.

If only the names that its patterns hide tip the scale, the copy gets a narrow origin, which holds for runs with the same patterns. Those cannot delete what is hidden. Otherwise a folder in which workers keep many excluded files would need the flag at each repeat.
To take the origin at every partial addition, with no listing, was passed over: imports by list would refuse their own next deletion.

Its tests are `TestStraysThatARunAddsUnawareOfALossDoNotOutweighIt` and `TestStraysThatFollowAMoveIntoAnotherShareDoNotOutweighALoss`, both seen to fail without it. `TestRepeatsWithAListOrAPatternNeedNoConfirmation` guards ordinary use.
It costs two listings for each such folder, and a bit of the origin's hash. A list that adds to a folder which it may not read needs the flag for the next deletion there.
