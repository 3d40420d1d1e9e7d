# A late report took a wrong size in the kernel for a right one

**Found by** the developer who put the kernel's size behind one type, a model, with that type's property test.

**How it showed.** Only in the test's model of the kernel, in 564 of 50,000 histories. No real mount was seen to do it.

**Cause.** The mount looks at the kernel's size without the node's lock, and then reports what it saw. It took that report for current if the file still had the same size, or the same version.
But meanwhile the file may have shrunk and grown again, an unsaved write may have extended it, or a lapse or a late raise may have made the kernel's size larger.
The mount then believed a size that the kernel did not have. A mapping could have ended early, or an unseen append could have been taken for a plain write.

**Fix.** `kernelsize.Tracker` counts the events that can outdate such a report, and ignores one that they have overtaken. The size then stays in doubt, and is set again.

**Test.** `kernelsize.TestALateReportSettlesNothing`, and `TestTheInvariantsHoldAgainstAModelOfTheKernel`, in which the look and the report are now two steps. Both were seen to fail without the fix. With it, a million histories passed.

**Cost.** One more raise or push after such a race.
