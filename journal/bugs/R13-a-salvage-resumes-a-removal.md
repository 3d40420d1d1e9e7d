# A salvage resumed a removal that had been called off

**Found by** a reviewer, a model, who read the code.

**How it showed.** In a staged run a checkpoint held a running `shoal rm`, and the journals were lost with anything that came after. The next owner removed the tree.

**Cause.** A salvage kept the rows of jobs as they were.

**Fix.** It ends every running job with a failure, and its report names them.

**Cost.** A job that was wanted must be repeated, and may have left a hidden folder.

**Tests.** `restore.TestASalvageResumesNoRemoval`, seen to fail without the fix.
