# Knowing when a maker has finished

## The problem
A file in a `--when-read-only` folder is marked as unclosed until its maker has closed it. That cannot be undone, so it must never come early ([F9](bugs/F9-a-half-written-file-becomes-immutable.md)).
But a maker can die, be of a release that reports no close, or belong to the tree from which this one was restored ([F10](bugs/F10-a-missed-close-leaves-a-file-mutable.md)).

## What we chose
A maker names its unclosed files to their owners every 2 s, as a holder of locks does, and in each write. The owner keeps that in memory, and gives a maker of whom it has no word two minutes.
At first a new owner gave those 10 s too. A tester, a model, then saw a drain and the command freeze 26 of 40 files that an idle mount of 0.4.0 had open. A backup clears the mark, so a restored tree need not wait.
Silence by itself changes nothing. It only lets a request to publish go through, which is a `chmod`, a `setfacl` or the command.

A client of an earlier release sends no such word, so its writes count for two minutes, and then its lists of open files. For 0.3.0, which reports no close, a `chmod` on the maker's mount counts as the close if it takes the write permission from a file that has bytes.
At first any `chmod` did, so `chmod -R g+r` froze a half-copied file.

## Passed over
These were reasoned, and not built.

| option | why not |
| --- | --- |
| Close the file once its maker has been silent for 10 s | A cut of 10 s would publish half of every read-only file that `cp` was writing. |
| Store the maker's id in the inode | It needs a new format, and still does not say whether that client lives, or whether its `WriteFile` has failed. |
| Go by the client's session | A living client can have given the file up, and a restored tree knows no session. |
| Let the command clear every mark | A nightly run would freeze whatever was being copied in. |

## Left
- An owner cannot tell a dead worker from one that is cut off. If somebody publishes the file after 10 s of a cut, the maker's next write gets EPERM.
- On a mount of 0.3.0, `chmod a-w` still publishes a file that is being written there.
- A file from `mknod` stays mutable until a later `chmod` if another mount writes it, or if it is open while a mount of 0.4.0 is upgraded.
- A file that 0.3.0 makes read-only from its start stays mutable until a `chmod` or the command.
- A maker that gives up and closes its read-only file publishes it as it is, as [a gateway that is restarted](bugs/F22-a-gateways-restart-publishes-a-file.md) does.
