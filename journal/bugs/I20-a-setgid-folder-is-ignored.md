# I20: a user's copy into a set-group-id folder shut out the crew

**Found by** a tester, a model.

**How it showed.** A delivery's copies got the user's own group, with the rights that the vendor's group had. The crew could not write them, and all staff could.

**Cause.** The job set the user's group wherever it could not keep the original's.

**Fix.** Such a copy gets the group of the nearest set-group-id folder, and its folders keep the bit, so that a repeat agrees. Without one, the user's group gets no more than others have. `cp -a` does not narrow, but a copy must not be more open than its original.

**Tests.** `transfer.TestAnArtistsCopiesGoToTheCrewOrGiveTheirGroupNothing`.

**Cost.** A job also looks at the folder above its target.
