# O207: `warm`, and commands in a container, passed their user's rights by

**Found by** a tester, a model.

**How it showed.** `warm` told any user which names a closed folder had. `find` listed one for the root of a rootless container. A repeated `find --parquet` turned a private inventory from mode 600 to 644.

**Cause.** `warm` had no user. Commands took the process's user as its namespace numbers it. An inventory was a new file, renamed over the old.

**Fix.** `warm` checks the way to each path, each folder and each file. Every command maps its ids out of its user namespace, whose root then has power only over the ids in it, as on a mount. A new inventory gets the old one's owners, ACL and mode before it has any bytes.

**What stays.** The Go client takes its user as its manual says. In nested namespaces only the innermost map can be read.

**Cost.** `warm` fails for a user who may not read all that is named. An import in a rootless container acts as the user outside it.

**Tests.** `warm.TestWarmingGoesByTheUsersRights` and `walk.txtar`.
