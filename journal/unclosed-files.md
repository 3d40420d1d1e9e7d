# Knowing when a maker has finished

## The problem
A file in a `--when-read-only` folder is marked as unclosed until its maker has closed it. That cannot be undone, so it must never come early ([F9](bugs/F9-a-half-written-file-becomes-immutable.md)).
But a maker can die, be of a release that reports no close, or belong to the tree from which this one was restored ([F10](bugs/F10-a-missed-close-leaves-a-file-mutable.md)).

## What we chose
A maker names its unclosed files to their owners every 2 s, as a holder of locks does, and in each write. The owner keeps that in memory, and gives a maker of whom it has no word two minutes.
At first a new owner gave those 10 s too. A tester, a model, then saw a drain and the command freeze 26 of 40 files that an idle mount of 0.4.0 had open. A backup clears the mark, so a restored tree need not wait.
A maker's going changes nothing by itself. It only lets a request to publish go through, which is a `chmod`, a `setfacl` or the command.

At first silence was enough for that, so a cut could cost a job its file ([F24](bugs/F24-a-chmod-publishes-an-open-file.md)). Now the inode names its maker, and the owner also wants one of these signs:

| sign | what it covers |
| --- | --- |
| The client says that it has given the file up | A killed job on a living mount, a lost write, or a failed `WriteFile` |
| It is heard, but has not named the file for two minutes | Earlier releases, and a word that a failover has lost |
| The file was last written a day ago | A machine that has died, or a client that has exited. No change outlasts a cut of a day anyway |

Connections that were closed from the client's end were a fourth sign until 0.6.0. A firewall resets those of a living client too, so that went, with 60 lines.

A client of an earlier release sends no such word, so its writes count for two minutes, and then its lists of open files. For 0.3.0, which reports no close, a `chmod` on the maker's mount counts as the close if it takes the write permission from a file that has bytes.
At first any `chmod` did, so `chmod -R g+r` froze a half-copied file.

## Passed over
These were reasoned, and not built.

| option | why not |
| --- | --- |
| Close the file once its maker has been silent for 10 s | A cut of 10 s would publish half of every read-only file that `cp` was writing. |
| Go by the client's session alone | A living client can have given the file up, and a restored tree knows no session. |
| Let the command clear every mark | A nightly run would freeze whatever was being copied in. |

## Left
- A file from `mknod` stays mutable until a later `chmod` if another mount writes it.
- A file that 0.3.0 makes read-only from its start stays mutable until a `chmod` or the command.
- A maker that gives up and closes its read-only file publishes it as it is, as [a gateway does for a workstation](bugs/F22-a-gateways-restart-publishes-a-file.md).

## Details as of 0.6.0

- Files and folders may be moved while the command runs. It covers all that stays below the path and nothing that has left, or fails if it cannot keep up. A subfolder that it has yet to reach counts as outside.
- A mount hears of a `close` a moment after it returns, so a file that was read-only from the start becomes immutable that much later.
- Only the maker's descriptor delays it. A file that was made elsewhere, or has been opened again, becomes immutable at its `chmod` or its move.
- A file stays mutable if its job is killed or loses a write, if its gateway stops, or if it was open during the backup from which the tree was restored. From 10 s later, a `chmod`, a `setfacl` or the command publishes it, but one that has lost a write must first be written again. The command waits for that long if it must. It takes 2 minutes if the file's shard has just changed its owner.
- A mount or a Go client that falls silent or closes its connections may only be cut off, so its open files stay mutable for a day after their last write. To publish one sooner, run `shoal immutable` on the file itself.
- A file that is being written at the very moment of its move can stay mutable, above all if another worker moves it. Its next `chmod` makes it immutable, and so does the command.
