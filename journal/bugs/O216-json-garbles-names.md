# O216: the JSON of `snapshot diff` garbled names that are not UTF-8

**Found by** a tester, a model.

**How it showed.** Each such byte became U+FFFD, so a script could not open the path. `fsck --json` had the same mistake.

**Cause.** Both gave a path to the JSON encoder as a plain string.

**Fix.** Both add `path_bytes` for such a path, as `find` does.

**Cost.** None.

**Test.** `cli.TestTheJSONOfDiffsAndChecksKeepsPathsThatAreNotUTF8`.
