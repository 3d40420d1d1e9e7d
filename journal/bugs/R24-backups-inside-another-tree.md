# R24: backups could begin inside another tree's prefix

**Found by** a model that read the code.

**How it showed.** `shoal backup` did not refuse a target below the prefix of another tree. Whoever deletes that prefix, as the manual says to do after a restore or a drill, would delete the backups too.

**Cause.** The command compared the target only with its own tree's prefix.

**Fix.** It makes the check that `shoal format` and `shoal restore` make. A target that has backups already is still accepted.

**Tests.** The last step of `restore.txtar` in `cli.TestScripts`, seen to fail without the fix.

**Cost.** A few requests for each prefix above the target, by reasoning.
