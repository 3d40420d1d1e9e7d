# I21: with `--delete`, a misspelt path in a list was only counted

**Found by** a fixer, a model, by reading the code.

**How it showed.** A path with a backslash, quotes, a final space or another case was in neither tree. The old texture stayed, and the command succeeded without naming it.

**Cause.** Such a path looks like one that an earlier run has deleted.

**Fix.** Each is named. It is a failure if it has a backslash or a wildcard, or if an unlisted name of its folder differs only in such ways. Excluded paths and an empty list are remarked on too.

**Tests.** `transfer.TestSlipsInAListFailAndItsOtherIdlePathsAreNamed`.

**Cost.** A folder with such a path is listed in both trees.
