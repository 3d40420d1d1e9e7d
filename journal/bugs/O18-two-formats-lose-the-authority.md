# Two `format` commands at once lost the tree's authority

**Found by** the tester of the operator's tools, a model.

**How it showed.** In 3 of 20 pairs the folder was left with the loser's `authority.pem`, so no credential could ever be issued.

**Cause.** Each tested for the file, and then renamed its own over whatever was there.

**Fix.** A key's file is never replaced. Whoever comes second loads the one that is there.

**Test.** `keyring.TestFormatsAtOnceKeepTheTreesAuthority`.

**Cost.** None.
