# F24: `chmod a-w` could publish a file that was still being written

**Open** only for a mount of 0.3.0, and where a cut looks like an exit.

**Found by** a tester, a model, for mounts of 0.3.0, and by a developer, a model, for cuts.

**How it showed.** A job had written half of a file in a `--when-read-only` folder. Its worker was cut off for 15 s, and another worker took the write permission away. The half was then immutable, and the job's next write got EPERM.

**Cause.** The fix of [F10](F10-a-missed-close-leaves-a-file-mutable.md) took 10 s of silence for the maker's death.

**Fix.** Silence no longer counts. The inode names its maker, and the owner wants a sign that this client is done with the file. [The design](../unclosed-files.md) lists the signs.

**Cost.** Eight bytes in such an inode. The file of a machine that dies outright can be published only by naming it to `shoal immutable`, until a day has passed since its last write.

**What is left, and why.** A mount of 0.3.0 sends the same messages for `write, chmod, write` as for `write, close, chmod`, up to the second write. So an owner that publishes the one also publishes the other.
Likewise, a node gets the same packets from a worker that exits as from one whose connections a firewall resets, or that hears no replies and so closes them itself. Before level 5, an owner knows a maker only for two minutes after its last word.

**Tests.** `client.TestAChmodDoesNotPublishTheOpenFileOfAMakerThatIsCutOff` was the marked test. It now also has a cut of five minutes and a restart of all nodes.
`TestTheFileOfADeadMakerIsPublishedOnlyOnRequest` had a cut stand for a death, which contradicted it, and now kills the client.
`mount.TestAChmodOnAMountOfTheOldestReleaseDoesNotPublishAnOpenFile` shows what is left. It runs only on request, since it builds 0.3.0.
