# O129: a lost node's pulse hides that its namesake runs

**Found by** a developer, a model, who followed the lead X49 on real processes, and then staged the rest in the simulator.

**How it showed.** A node of 0.3.0 slept through an upgrade, was declared lost, and woke. It went on overwriting the pulse of its name, which a new node had taken.
In the simulator, `shoal node lost` then did not refuse the new node's volume, though that node ran and was only out of the operator's reach.

**Cause.** The guard took a pulse that names another volume for proof that this one is silent. Both processes write the same object, so either can be the last.

**Fix.** A pulse that is still being written for a lost volume proves nothing. The command refuses, and says to end that process.

**Cost.** A dead namesake cannot be declared lost until the old process has been ended. Nothing was timed.

**Test.** `admin.TestALostNodesPulseDoesNotHideThatItsNamesakeRuns`, seen to fail without the fix.
