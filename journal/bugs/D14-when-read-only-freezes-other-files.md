# D14: `--when-read-only` freezes files that nobody meant

**Found by** two testers, both models, on real processes.

**How it showed.** In three ways, each of them for good.

1. The command was refused because a colleague owned one file, but had frozen the others, and went on freezing new ones.
2. With an empty variable in its path, it accepted the root, and froze every read-only file of every show.
3. A folder that was moved out to a work area went on freezing files there.

**Cause.** Only the command without the flag checked the owners first, and only that was refused for the root. A folder keeps the setting and passes it on, wherever it is.

**Fix.** Both forms make the same checks first. Those now also treat a squashed root as nobody, which they did not.
The owner refuses both forms for the root, and for a project's top under that project's credential.
A folder's move from a folder with the setting to one without it fails with EXDEV, so that `mv` makes a copy, which has no setting. An immutable folder may still move.
Clearing the setting in the move was rejected: one record cannot reach the subfolders and files, which are on other shards.

**Cost.** A user who is not root walks the tree twice. Moving a folder out copies its bytes, and a program that calls `rename` itself gets EXDEV.

**Test.** `client.TestARefusedCallMakesNothingImmutable` and `client.TestAFolderLeavesAFolderForPublishingOnlyAsACopy`.
