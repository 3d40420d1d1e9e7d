# N206: a crash on the way back to 0.5.0 left names that never expired

Found by a tester, a model. W113 is the same kind, and was found by reasoning. It was new in 0.6.0. **It cannot happen to a mount of 0.7.0.**

## How it showed
A mount of 0.6.0 was going back to 0.5.0, and its serving process was killed after the successor had started. The mount then missed a new file for good. The death of a keeper under systemd, just after 0.5.0 had been installed, could do the same.

## Cause
A planned restart ends all kept names first, but a crash cannot. The keeper went on with the successor that it had, and 0.5.0 does not know the records of kept names.

## Why it is gone
A mount of 0.7.0 goes back no further than 0.6.0, which knows those records and ends the names. Its identity is always saved in a form that 0.5.0 refuses to read, so that release answers no request, and no gate opens. The keeper has not changed.
A later release that has the kernel keep something new must shut out the programs that do not know of it in the same way, for as long as any is kept.

## Tests
`TestASuccessorEndsKeptNamesOnlyByTheRule` has a crash, and `TestASavedIdentityIsUnreadableToAReleaseThatKeepsNoNames` the identity. The tester's steps need a cluster of 0.5.0, which this release refuses, so they were not repeated.
