# F9: a half-written or emptied file became immutable

**Found by** two testers, both models.

**How it showed.** In a `--when-read-only` folder, another worker's `touch` or a Go program's `Close` froze a file that was still being written. `setfacl` did not publish a file, and root's later truncation then published it empty.

**Cause.** Clients took any writer's close for the maker's, and the owner believed them. The owner looked for a missing write permission after every change of attributes, and never after a change of the ACL.

**Fix.** Only the descriptor that made the file reports its close, and not if it has lost a write. For a file from `mknod`, that is the mount's first open for writing. The owner ignores a close from release 0.4.0 while another client says that it is the maker.
A change of the mode or the ACL publishes a file, and no other change of attributes does. [The design](../unclosed-files.md) has the rest.

**Cost.** Each write carries one more byte.

**Test.** `client.TestOnlyItsMakersCloseMakesAFileImmutable`, `mount.TestAFileIsPublishedByItsMakersCloseAlone`, `TestAnACLWithoutWritePermissionPublishesAFile` and `TestAnotherWriterOnAMountOfThePreviousReleasePublishesNothing`.
