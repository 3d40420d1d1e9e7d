# A salvage made a tree of the backups' prefix, and its nodes destroyed them

**Found by** a tester, a model.

**How it showed.** The operator gave the backups' URL as `--bucket`. The command advised a salvage, which succeeded. Nodes then deleted the packs of overwritten frames.
Another tester saw `format` and `restore` accept a prefix inside another tree's, so that deleting the old tree would delete the new.

**Cause.** Any prefix with shards' objects and no configuration counted as a tree that had lost that.

**Fix.** `config.Store.Load`, through which every node and command goes, knows the marks of backups, and names `shoal restore`. Each backup also stores `config/restoring.backups`, which earlier releases take for an unfinished restore, and so keep out.
A backup refuses a target that has a configuration. `format` and `restore` look at each prefix above theirs, as far as their keys allow. They also list their own prefix for a tree or backups below it, and refuse one with over 100,000 objects rather than search on.

**Cost.** One more listing when there is no configuration, and about five requests for each prefix above a new tree. The search below takes five more, and one for each further 1,000 objects.

**Tests.** `restore.TestNoTreeIsMadeOfAVault`, seen to fail without the fix, `config.TestAPlaceBelowIsFoundByAnyOfItsMarks`, and the script `restore`.
