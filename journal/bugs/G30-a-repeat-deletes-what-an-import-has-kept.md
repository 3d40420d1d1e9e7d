# G30: a repeated import deleted what the first had refused to

**Found by** a tester of [I35](I35-a-missing-mount-empties-its-copy.md)'s last fix, a model.

**How it showed.** A folder's ten frames were on a missing mount, and a job had written ten strays. `import --delete` refused, but copied the strays. The same command then deleted the frames, and succeeded.

**Cause.** The loss was weighed against all that the copy kept, and the import itself had added to that.

**Fix.** An import that finds a folder about to lose most of its files takes the origin from its copy, before it copies anything there. It does so with or without `--delete`. Only `--delete-folders`, or a run that finds nothing lacking, gives it back.
Subfolders count on neither side, since other shares make them without seeing the loss.

**Passed over.** To copy nothing into a refused folder leaves the same hole for a run without `--delete`, which must be able to merge trees. A limit on the number of lost files would not protect small folders.

**Tests.** `transfer.TestStraysThatAnImportHasCopiedDoNotOutweighWhatIsLost`, and `repeatUnconfirmed` in each importing seed of `TestSeeds`. There, runs without the flag fail, are killed and are repeated, and may delete only what a dry run before them would have. The test and four of the five default seeds failed without the fix.

**Cost.** A folder of subfolders that loses its only file now needs the flag. So does the next removal from a folder whose listing has once failed badly.

**What is left.** A run whose list or pattern hides the lost files can still copy strays without seeing the loss. So can a share that follows a moved or linked file into another's folder. The trees are then as after an ordinary removal of the lesser part.
