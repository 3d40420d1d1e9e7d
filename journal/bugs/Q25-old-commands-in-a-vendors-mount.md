# Q25: commands of 0.4.0 fail on a path in a new mount of a project

**Closed** in 0.6.0, whose nodes refuse the commands of 0.4.0. It came with the fix of [Q13](Q13-a-handle-of-a-projects-top.md), which is kept since it mends a wrong answer.

**Found by** a developer, a model, and shown with the program of 0.4.0 on real processes.

**How it shows.** `clone`, `rm` and `warm` fail for a path inside the mount, and name `/.shoal-top`. Nothing is changed.

**Cause.** They take the root in `/proc/self/mountinfo` for a path in the tree.

**Fix.** None has been built. A node could answer that name with the top itself for an old caller. But that gives old mounts a folder inside itself, and the old `clone` refuses a relative path before it asks any node.

**Test.** `mount.TestTheCommandsOfThePreviousReleaseFindAVendorsTop` was marked, and went with that release. `wire.TestAReleaseBeforeThePreviousIsToldTheStep` has the refusal.
