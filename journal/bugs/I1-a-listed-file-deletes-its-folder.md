# I1: `--list --delete` deleted the unlisted folder above a listed file

**Found by** a tester, a model.

**How it showed.** A list had `renders/sh010/test.exr`, and the source no longer had `renders`. All of `renders` went from the tree, with frames that a worker had written there. The command succeeded.

**Cause.** The walk deleted the first name that the source lacked, although the list selected only paths below it. It did the same where the source had a file under that name.

**Fix.** A deletion carries the selection down, and removes only what that covers. The folders above stay, even if they are empty, since nobody listed them. Nothing unlisted gives way to a folder or to a hard link either.

**Tests.** `transfer.TestAListedFileDoesNotDeleteItsFolder` and `TestAListReplacesNothingThatItLacks`.

**Cost.** A list must name a removed folder itself. Each folder on the way is listed in the target.
