# Q4: the Go client follows a link out of a project to another file

**Found by** a tester, a model, on real processes.

**How it showed.** `/shows/reef/wood` was a link to `../../lib/wood`, and the project had a `lib/wood` of its own. With the project's credential, `ReadFile` gave that file's bytes, and `WriteFile` destroyed them.

**Cause.** The client kept `..` at its root, as in a chroot, and began absolute targets there too. But links are made by people who see the whole tree.

**Fix.** With a project's credential, a link whose target is absolute, or climbs above the top, gives ENOENT. A `..` in the caller's own path still stays at the root.

**Cost.** A vendor's program that made absolute links within its project must make relative ones. Absolute ones never worked on its mounts.

**Test.** `client.TestALinkOutOfAProjectLeadsNowhere`.
