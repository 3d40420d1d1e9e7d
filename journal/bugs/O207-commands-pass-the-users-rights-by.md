# O207: `warm`, and commands in a container, passed their user's rights by

**Found by** a tester, a model.

**How it showed.** `warm` told any user which names a closed folder had. `find` listed one for the root of a rootless container. A repeated `find --parquet` turned a private inventory from mode 600 to 644.

**Cause.** `warm` had no user. Commands took the process's user as its namespace numbers it. An inventory was a new file, renamed over the old.

**Fix.** `warm` checks the way to each path, each folder and each file. The root of a rootless container is mapped to the user who started it, with power only over the container's ids, as on a mount. A new inventory gets the old one's owners, ACL and mode before it has any bytes.

**Our wrong guess** was to map every user in every command. A second tester, a model, saw an import give its copies the host's groups, since the local files' ids were not mapped. A system container with its own mount would have had the wrong user too.

**What stays.** The Go client takes all ids as its namespace numbers them. `import` and `export` do so [only on request](O230-an-import-in-a-user-namespace.md).

**Cost.** `warm` fails for a user who may not read all that is named.

**Tests.** `warm.TestWarmingGoesByTheUsersRights` and `walk.txtar`.
