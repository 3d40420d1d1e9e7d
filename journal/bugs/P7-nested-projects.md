# P7: a project can end up inside one that is being made

**Open.**

**Found by** a tester of projects, a model.

**How it showed.** Two commands made projects of an outer and an inner folder at once. Both failed, and both projects existed.

**Cause.** The check for nesting and the start of the adoption are separate steps. Folders that an adoption has not yet tagged also take any move, even that of another project.

**Test.** `shard.TestAProjectIsNotMovedIntoOneThatIsBeingMade` is marked as expected to fail.
