# P7: a project can end up inside one that is being made

**Found by** a tester of projects, a model.

**How it showed.** Two commands made projects of an outer and an inner folder at once. Both failed, and both projects existed.

**Cause.** The check for nesting and the start of the adoption were separate steps of the command. Folders that an adoption has not yet tagged also took any move, even that of another project.

**Fix.** A folder is proposed first, and checked afterwards. A proposal tags nothing, so it is undone by deleting one row. From the proposal on, no folder can move in: the move waits during the check, and then gives EXDEV.

We had thought that closing the boundary would make every rename in the tree climb to the root. It costs nothing. A folder's move already climbs from its target to the common ancestor, to rule out a loop, and pins that path.
A move that enters the folder therefore pins the folder itself, whose shard knows of the proposal.

Folders may still leave, so one climb from another project could pass through an ancestor that had left, and miss that the project is inside. The check confirms each path from the root down.

The root's shard still begins one adoption at a time, but only so that two commands do not both fail.

**Tests.** `shard.TestOfTwoCommandsThatRaceToNestProjectsOneWins`, `TestAProjectIsNotMovedIntoOneThatIsBeingMade` and `TestOfAMoveAndACommandThatRaceToNestProjectsOneWins`, which fails without the rule.
