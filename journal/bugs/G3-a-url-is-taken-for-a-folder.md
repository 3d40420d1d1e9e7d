# An export to an `s3://` address succeeded, and had filled a local folder

**Found by** a tester, a model.

**How it showed.** `shoal export /shot s3://vendor/delivery` exited with 0, and left a folder named `s3:`.

**Cause.** To Linux that is a relative path. The same went for `--creds`, `--journal`, `--cache` and every other path.

**Fix.** One check before every command refuses an argument or a flag's value that begins with `scheme://`. So is `s3:/vendor`, with one slash, and the like for `gs` and `http`, but not `shoal:/shot`. A flag is exempt only if its help calls the value a URL, an ID, a name or a command, so a new flag is covered unless it says otherwise.

**Tests.** `cli.TestNoCommandTakesAURLForAPath`, which walks all commands and was seen to fail without the fix, and `cli.TestAURLIsTakenWhereOneBelongs`.
