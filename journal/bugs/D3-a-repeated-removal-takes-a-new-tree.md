# D3: the repeat of a killed `shoal rm` removes a new tree of that name

**Found by** a reviewer, a model, who saw that the manual had come to admit it.

**How it showed.** The manual said to repeat a killed command in order to wait for its job. The job had freed the name, somebody made a new shot there, and the repeat deleted that shot.

**Cause.** A request joined a running job only if the name was free or had the same inode. A job that had ended was not looked at.

**Fix.** A command now tells the cluster once it has heard its removal's outcome. Until then, and for up to 30 days, the next removal of that name joins the earlier job.
If the name has something new, that command waits for the job, leaves the new tree alone, says so, and exits with 1. It has then heard the outcome, so a further command is a new order.

Looking only at running jobs would have missed the likeliest case, which is a repeat minutes after a short job. Refusing until a flag is given would have stopped a nightly script for good after one kill.

A salvage could also bring back a removal that was called off. That is [R13](R13-a-salvage-resumes-a-removal.md).

**Cost.** One more round trip and one more record for each removal. After a killed command, the next removal of that name is refused once, even if it is meant.

**Test.** `cli.TestARepeatedRemovalLeavesANewTreeAlone` on real processes, `trees.TestTheRepeatOfAKilledRemovalTakesNoNewTree`, and `trees.TestASalvageBringsBackNoJobThatWasCalledOff`.
