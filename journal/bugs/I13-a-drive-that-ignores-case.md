# I13: an export to a drive that ignores case lost files

**Found by** a tester, a model.

**How it showed.** On exFAT, `skin.exr` and `Skin.exr` became one file. After `mv Reef reef`, `--delete` removed all of the folder's frames.

**Cause.** A name that turned up in the target was taken for another share's work, and deletions ran beside copies.

**Fix.** A rename first looks at its name, under a lock. A name that turns up counts only if a listing spells it so. A new name that resembles a doomed one waits for the deletion. A listed name is checked against a source that ignores case too.

**Tests.** `transfer.TestATargetThatIgnoresCaseLosesNothing` and `TestAListedRenameInASourceThatIgnoresCaseIsCopied`.

**Cost.** Each exported file takes one more `stat`. With a list or shares, a local folder is listed if a name in question is not ASCII, or is found in another case too.
