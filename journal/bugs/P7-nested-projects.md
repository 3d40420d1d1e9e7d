# P7: a project can end up inside one that is being made

**Open.** The race of two commands is fixed.

**Found by** a tester of projects, a model.

**How it showed.** Two commands made projects of an outer and an inner folder at once. Both failed, and both projects existed.

**Cause.** The check for nesting and the start of the adoption were separate steps of the command. Folders that an adoption has not yet tagged also take any move, even that of another project.

**Fix.** The root's shard checks and begins one adoption at a time. That turn is kept in memory, so a request of the shard's last owner can still land after the next owner's check.

**Why it is open.** A move between two untagged folders asks nothing of any adoption, and the moved folder may have a project anywhere below it. The outer adoption would have to be undone when it meets one, and nothing can take a tag off yet.

**Tests.** `shard.TestOfTwoCommandsThatRaceToNestProjectsOneWins` covers the fix. `shard.TestAProjectIsNotMovedIntoOneThatIsBeingMade` is marked as expected to fail.
