# O230: an import in a user namespace gives its copies the wrong owners

**Open.** Found by a tester of [O207](O207-commands-pass-the-users-rights-by.md)'s fix, a model. Release 0.6.0 has it too.

**How it shows.** With ids 0 to 65535 mapped to 100000 and up, a file of 5:6 and mode 640 is copied as 5:6. The host's group 6 can read the copy, and cannot read the original.

**Cause.** `transfer` takes local ids as the namespace numbers them.

**What was tried.** Mapping only the command's user made it worse. Mapping the files' ids too was not built: it is right for a container beside its host's mount, and wrong for a system container with a mount of its own, which stores the inner ids. The command cannot tell which it is in. A refusal that a flag overrides is the fix left to try.

**Test.** `cli.TestAnImportInAUserNamespaceKeepsTheOwnersThatTheHostSees` is marked.
