# F22: a gateway's restart published a half-copied file

**Not fixed** for a copy that its workstation breaks off.

**Found by** a tester, a model.

**How it showed.** Ganesha was restarted while a workstation copied a file of mode 0444 into a `--when-read-only` folder. The copy failed with EIO, and 2 of its 100 MiB were immutable.

**Cause.** The gateway is the file's maker, and closes it as it stops.

**Fix.** We had thought that such a close looks like any other. But `strace` showed that Ganesha 4.3 first closes its listening socket, and Samba 4.17 the connection of its client.
So the mount counts a gateway's close only while that process still has such a socket. Any other is treated as that of [a killed job](F21-a-killed-maker-publishes-its-file.md). Ganesha's threads all have one name, so the name could not tell.

Such a close is now also marked in its message. The mount used to judge by the mode that it had last seen, so it published a killed job's file that another worker had made read-only.
At first the client then failed to say that it had given the file up, as a tester, a model, found (`fsclient.TestTheReadOnlyFileOfAnInterruptedMakerIsPublishedOnlyOnRequest`).

**Cost.** A gateway's close of a new file in such a folder reads its descriptors and the table of sockets from `/proc`. That was not timed. A copy that goes on after the restart stays mutable until a `chmod` or the command.

**What is left, and why.** A workstation closes the file of a killed `cp` by the same request as a finished one. Ganesha also closes the files of a workstation that has died or rebooted, and does nothing else that the mount could see.
In a trace of Ganesha 4.3, one thread made both kinds of `close`, with its sockets open. It removed its record of the rebooted client only after that call had returned.
We built a mount that lets no close by Ganesha publish. The reboot's test passed, but a finished copy then silently stayed mutable, so we took that out.
A default that refused a gateway's new read-only files would stop every `cp` of one into such a folder, which 0.4.0 allows. That was reasoned.

Ganesha 4.3 refuses a new open for writing of a read-only file, even to its owner. So a client that must open its file again after a restart gets EACCES ([H33](H33-ganesha-refuses-an-owners-reopening.md)).

**Tests.** `packaging.TestGaneshaPublishesNoUnfinishedCopyAsItStops` and `TestSambaPublishesNoUnfinishedCopyAsItStops` run the real servers. They replace a marked test in which a plain close stood for the gateway's, and which no fix could have passed. Like that one, they go on writing for half a minute, here through the restarted server. Both fail without the fix.
`TestGaneshaClosesTheUnfinishedCopyOfAWorkstationThatHasRebooted` pins what is left.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. A killed `cp` left a read-only stump on ext4 too, and its retry got EACCES. Nothing that was acknowledged is lost.
