# H38: Samba is refused harmless calls beside an open link

**Open.**

**Found by** a tester, a model, who tried to break the fix of [H29](H29-a-put-off-removal-is-judged-by-the-last-handle.md) on Samba 4.25.4. That fix brought most of these refusals.

**How it shows.** A workstation that has an empty folder open through a link can neither list it with `SMB2_REOPEN` nor remove it by its own name. One that has a link itself open cannot remove a file that has the last name of the link's target, in any folder, or open such a program for reading and writing.

**Cause.** Samba opens a folder anew in the same way for that listing as for a removal. It also holds a link open both while it follows that and for a client's handle.

**What was tried.** In a trace, an open of the link itself differed only by two reads of the link's DOS attributes, which the kernel answers without asking the mount. We kept the refusals, since an undo of H29's fix would bring back a loss.

**Test.** `packaging.TestSambaAllowsWhatRemovesNothingThroughALink` is marked. It needs Samba 4.22 or later, so CI skips it.
