# I34: a share deleted the only copy of a file that was renamed over another

**Found by** a tester, a model.

**How it showed.** Between two shares with `--delete`, each of 24 shots ran `mv work/v2.exr pub/final.exr`. Both shares succeeded, and 4 of the files were nowhere in the target.

**Cause.** The search of [I24](I24-a-move-between-shares.md) looked only at names that the target lacked. It also let the deletion go on if it could not describe a file. The seeded model judged only the end of all shares, when a later share had made up for the loss.

**Fix.** The search describes every file of the other shares. It copies one that has the size and time of a doomed file, unless the target vouches for its copy. So it does before it deletes a folder that is in the way of such a file, or of a hard link, which a second tester found to lose files too. After a failed search nothing is deleted.

**Tests.** `transfer.TestAShareCopiesAFileThatHasTakenThePlaceOfAnother` and `TestAShareDeletesNothingIfItCannotTellWhatHasMoved`. Each seed of `TestSeeds` now ends with such renames, and judges each share by itself. All three were seen to fail without the fix, the last in 7 of 10 seeds. With it, 150 seeds pass.

**Cost.** A share that deletes anything takes a `stat` of every selected file of the source, where it only listed them. That was not timed. A folder's time cannot spare it, since other shares set the time of the copy too.

**Replaced copies.** That fix still let a share replace the copy of a file that had moved to another share. A share now searches for the originals of the copies that it replaces too, with or without `--delete`. It puts off its own plain replacements until then, and keeps an old copy whose original it could not copy.
Copying a moved file can replace a further copy, so the search repeats. The third search takes all that other shares would replace, so a long chain of renames needs no search for each step.

The tests are `TestAShareKeepsACopyOfAReplacedFileThatHasMoved`, `TestAShareFollowsAChainOfRenames` and `TestAShareThatFailsOrIsKilledKeepsTheCopyOfAReplacedFile`. The seeds now draw chains.
A share that replaces anything pays for the search, and holds about 1 KB for each such file, by reasoning.

**Limits.** Some copies are replaced before the search: those in a chain, of hard links, under a new folder's name, or of the same size and time. A share that is killed just then leaves the moved file to its own share. A killed run without shares also leaves it for the repeat, and two files that have swapped names allow no other order.
