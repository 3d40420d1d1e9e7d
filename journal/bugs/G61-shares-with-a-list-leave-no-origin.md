# G61: shares with a list left new folders without an origin

**Found by** a tester, a model, whose random ordinary imports were refused in 6 of 38 seeds.

**How it showed.** After `import --list --share` had made new folders, `--delete` refused to remove one file of five from most of them.

**Cause.** A new folder's mark went with its attributes, which the share that made it leaves to the folder's own share. That one found a copy without a mark, and a list shows too little to adopt it.

**Fix.** With a list, a share marks another's folder as soon as it has made it, at the cost of one change. The tester proposed that. It leaves a race, in which the folder's own share looks before the mark is there, and later writes one without an origin.
So that share also takes an unfilled copy that has neither a mark nor files as made from its folder.

**Tests.** `transfer.TestFoldersThatSharesMakeFromAListNeedNoConfirmation` and `TestAFolderThatAShareMakesForALinkNeedsNoConfirmation`, seen to fail without the fix. All 38 seeds pass with it.
