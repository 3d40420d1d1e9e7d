# F24: `chmod a-w` can publish a file that is still being written (open)

**Found by** a tester, a model, for mounts of 0.3.0, and by a developer, a model, for cuts.

**How it shows.** A job has written half of a file in a `--when-read-only` folder. Its worker is cut off for 15 s, and another worker takes the write permission away. The half is then immutable, and the job's next write gets EPERM. On a mount of 0.3.0, that mount's own `chmod` does the same with no fault.

**Cause.** Since the fix of [F10](F10-a-missed-close-leaves-a-file-mutable.md), such a `chmod` stands for a close that may never be reported (`closeIfAbandoned`).

**Why it is open.** An owner cannot tell a dead worker from one that is cut off, and 0.3.0 reports no close. Without the rule, their files could never be published. For 0.3.0 it has been narrowed from any `chmod` to one that takes the write permission away. [The design](../unclosed-files.md) has the options that were passed over.

**Test.** `client.TestAChmodDoesNotPublishTheOpenFileOfAMakerThatIsCutOff`, marked as expected to fail. `mount.TestAChmodOnAMountOfTheOldestReleaseDoesNotPublishAnOpenFile` runs only on request, since it builds 0.3.0.
