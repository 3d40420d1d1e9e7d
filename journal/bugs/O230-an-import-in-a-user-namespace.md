# O230: an import in a user namespace gave its copies the wrong owners

**Found by** a tester of [O207](O207-commands-pass-the-users-rights-by.md)'s fix, a model. Release 0.6.0 has it too.

**How it showed.** With ids 0 to 65535 mapped to 100000 and up, a file of 5:6 and mode 640 was copied as 5:6. The host's group 6 could read the copy, and could not read the original.

**Cause.** `transfer` takes local ids as the namespace numbers them.

**Fix.** `import` and `export` refuse unless both of the process's maps are the whole identity, or `--inner-ids` is given. A partial identity is refused too, since it shows every other owner as nobody.

**Passed over.** Mapping only the command's user made it worse. Mapping the files' ids too is right for a container beside its host's mount, and wrong for a system container with a mount of its own, which stores the inner ids. The command cannot tell which it is in.

**Cost.** A script in such a container needs the flag, or must run on the host. The Go client still takes ids as its namespace numbers them.

**Test.** `cli.TestACopyInAUserNamespaceTakesItsIDsOnlyOnRequest`. It replaces the marked test, which asked for mapped ids.

A tester, a model, then passed the refusal with a plain `unshare -U`. An empty map had been taken for a kernel without namespaces. The test now has such a case.
