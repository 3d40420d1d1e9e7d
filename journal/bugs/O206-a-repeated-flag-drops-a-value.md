# O206: a repeated flag dropped its first value in silence

**Found by** a tester, a model.

**How it showed.** `shoal find --user A --user B` listed only B's files, though a repeated `--name` adds.

**Cause.** The flag library lets the last value win, in every flag that is no list.

**Fix.** `--user` adds. `cli.refuseRepeats` refuses two different values of any other such flag, before any command runs.

**What stays.** The services and `dev up` let the last value win. The packaged units put `$OPTIONS` after their own `--credential` and `--journal`, and fstab's helper does the like.
A mount also parses its first command line again at each restart, so a refusal would have ended running mounts in an upgrade.

**Cost.** A script that relied on the last value is now refused, with both values named.

**Tests.** `cli.TestNoCommandDropsAFlagsValue` tries every flag of every command, and `walk.txtar` the real program.
