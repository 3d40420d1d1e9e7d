# A salvage that was killed after its last step lost its report

**Found by** a lead from a tester of the operator's tools, a model, and reproduced by a fixer, a model.

**How it showed.** With its output on a full disk, `salvage --accept-loss` exited with 0, and its repeat said only that no shard needs a salvage. So did a kill, or a dropped terminal, in the up to two minutes in which it looked for paths. The time before which all is kept was gone for good. `fsck` names a damaged file only until a job writes to it.

**Cause.** The shards went back in service first, and the report was made afterwards.

**Fix.** The report is printed before the last step, and a failure to write it ends the command. The shards then wait, and a repeat finds the same. The warning that evictions are lost with a configuration is also printed before the new one is stored, since a repeat cannot know that.

`fsck --repair` had the same mistake: it printed the names that it had removed only after the whole check, which can take hours. It now prints each change as it makes it, with `--json` to standard error. A kill between a change and its line still loses that one line.

**Tests.** `cli.TestASalvageWhoseReportIsLostGivesItAgain` and `fsck.TestARepairTellsOfEachChangeAsItMakesIt`. The first case was also run on real processes, with `> /dev/full`.

**Cost.** The salvaged shards wait while paths are found, for at most two minutes, and while the report is read. A pipe that closes early, as to `head`, can end the salvage before its last step.

**Passed over.** Storing the report in the bucket would be a new kind of object.
