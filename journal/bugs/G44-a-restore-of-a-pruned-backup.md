# The repeat of a restore asked for a backup that nobody had named

**Found by** a tester, a model.

**How it showed.** A restore failed halfway, and a nightly `backup --keep 1` pruned its backup. The repeat said only that the source had no backup of that name.

**Cause.** A repeat takes the name from its target, and reported it as if the user had mistyped it.

**Fix.** It says that the target holds an unfinished restore of a backup that has expired, and asks for a new, empty prefix.

**Tests.** `restore.TestAnInterruptedRestoreRemembersItsBackup`, seen to fail without the fix.
