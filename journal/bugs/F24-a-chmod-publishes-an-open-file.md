# F24: `chmod a-w` could publish a file that was still being written

**Found by** a tester, a model, for mounts of 0.3.0, and by a developer, a model, for cuts.

**How it showed.** A job had written half of a file in a `--when-read-only` folder. Its worker was cut off for 15 s, and another worker took the write permission away. The half was then immutable, and the job's next write got EPERM.

**Cause.** The fix of [F10](F10-a-missed-close-leaves-a-file-mutable.md) took 10 s of silence for the maker's death.

**Fix.** Silence no longer counts. The inode names its maker, and the owner wants a sign that this client is done with the file. [The design](../unclosed-files.md) lists the signs.

The first fix still took closed connections for an exit. But a node gets the same packets from a worker whose connections a firewall resets, or that hears no replies and closes them itself. That sign is now deleted too.
A mount of 0.3.0 reported no close, so its own `chmod` had to count as one. Such mounts are no longer served.

**Cost.** Eight bytes in such an inode. The file of a machine that dies, or of a mount or Go program that is killed with it open, can be published only by naming it to `shoal immutable`, until a day has passed since its last write.
That brings back a third of F10's case: a killed program's file stays mutable, and the command names it. We prefer that to freezing half a living worker's file for good.
Deleting the sign also left the files that are open at `FS.Close` mutable, which F10's reproduction showed. The client now says that it gives them up. `TestAChmodSoonPublishesTheFileThatAClientLeftOpenAtItsClose` fails without that.

**Tests.** `client.TestAChmodDoesNotPublishTheOpenFileOfAMakerThatIsCutOff` has a cut of five minutes and a restart of all nodes. `TestAChmodDoesNotPublishTheOpenFileOfAMakerWhoseConnectionsAreReset` was seen to fail without the second fix.
`TestTheFileOfADeadMakerIsPublishedOnlyOnRequest` had a `chmod` publish 15 s after an exit, which no owner can tell from that reset. Its `chmod` and its folder's command now come once the file is a day old.
