# Kept names

## The problem
With [no timeouts on names](names.md), a render task sent its mount 27,600 requests. Of those, 18,800 were look-ups, and 15,000 found nothing. The mounts used more processor time than all the nodes.
Two thirds of a look-up's cost is the kernel's round trip, so the only large gain is not to be asked.

## Options that lost
| Option | Why it lost |
| --- | --- |
| Give names a timeout within the lease, as 0.2.0 did | They expire between jobs, a late caller starts the timeout late, and dropping one takes a lock inside a revocation. That gave fifteen bugs. |
| `FUSE_NOTIFY_INC_EPOCH` | It needs Linux 6.16, detaches submounts, and a frozen mount does not send it. |
| Keep files' names too | In a trial two workers claimed one task across a crash. A kept name leaves no trail, and renames of files depend on the trail. |
| Give files' attributes a vouched timeout | A repeated `stat` fell to 1 µs, but two tests gave wrong answers for a cause that was not found. |
| Drop a predecessor's names by `FSCONFIG_CMD_RECONFIGURE` | It misses a name that a walk is using at that moment. The names are in the ledger instead. |

## The gate
A walk checks a folder's permissions before it uses any name there, and asks for the attributes if their timeout is over. So the names can stay for ever, while only the attributes end with the lease. One GETATTR then vouches for them all, even after hours.

| Rule | Declared as | What fails without it |
| --- | --- | --- |
| A name is kept only if the folder's lease stood from before the look-up until the name was recorded. | `RuleAbsentUnderLease` | A miss from before a create is kept behind a gate that is open. |
| A walk gets no other version of the folder, and no unleased one, until the names have expired. | `RuleGate` | A new file is missed. |
| No reply gives another version a timeout meanwhile. | `RuleGateTimeout` | A look-up of the folder opens the gate. |
| A caller that may hold the folder's lock does not wait for good. | `RulePassHolder` | A `mkdir` waits for an expiry that waits for the `mkdir`. |
| A successor knows the names. | `RuleInheritNames` | They stay for ever after a crash. |
| Only the voucher gets a timeout. | `RuleVouch` | [N26](bugs/N26-a-late-caller-keeps-attributes.md), for the folder and every name behind it. |

The trial also waited for each caller to run before an expiry. Absent names do not need that. The kernel gives one its timeout only in `fuse_lookup`, under the folder's lock, which the expiry takes.

An expiry can wait long for that lock, behind a change that the cluster is slow to take. Since [N204](bugs/N204-one-cold-name-hangs-a-warm-folder.md) it holds up nobody by that. After 5 ms a caller therefore goes on if its stack shows that it is in no walk, or if each kept name is found to be still absent.
If neither holds, and it may have the lock itself, as a stacked file system may, it is sent back with ESTALE after a second. The kernel then repeats the call and uses no cached name.
The first form let only changes go on, and sent back every other call that was no walk. A tester, a model, paused a node under a look-up, and got ESTALE from `fstat` and `fchdir`, which the kernel does not repeat.

A folder's first miss is not kept, since it mostly comes just before a create, which would have to expire it. A mount keeps 65,536 names at most, and 8,192 in a folder. It expires the folders that were used longest ago at three quarters of that.

## The voucher
The kernel starts a timeout when the caller wakes. So a real-time thread of the mount calls `statx` on the folder before the program is answered, and only that reply has a timeout. The kernel then discards the attributes in the program's reply, as older.
A signal does not make that thread late, since it is acted on only once the call is over.

- The thread opens a folder by its handle, which ends the timeout of the folder's name. So it keeps the descriptor until the folder has been idle for 3 s.
- The descriptors are on a second mount that is in no tree, so `umount` works. The serving process then ends up to 0.2 s later.
- The thread has a table of descriptors of its own. Otherwise [X47](bugs/X47-a-killed-mount-cannot-exit.md) would have become common.
- An open folder can now have a timeout too, which saves `ls -l` a request for each name.

## Folders' names
The trial put them behind the parent's gate. That needed three more rules: for the owners of each child, for renames that carry a timeout along, and for callers that revive an expired name.
But a busy folder's name had all those already, under the folder's own lease. And the handle's side effect is an expiry that takes no lock and finds the name wherever it is.
So a **lasting name** is a busy one whose timeout never runs out, and the voucher ends it where the mount would have waited 100 ms. It works in a parent that keeps changing too, and makes a rename of a busy folder quicker.

| Rule | Declared as |
| --- | --- |
| A revocation, or the mount's own change, waits until each caller has started the timeout, and then ends it. | `RuleAwaitName`, `RuleEndLastingName` |
| After a lapse the parent's attributes are not given until the name has been ended. | `RuleAwaitLapsedName` |
| No timeout of attributes outlasts the lease of such a name, since the kernel checks a `chmod` against the owner that it has. | `RuleHorizon` |

A name lasts from its third look-up. The whole suite found one wrong answer in the first form: `access` called an immutable folder writable, since that call is judged at its look-up. Such folders, and all under a squashed root, get no lasting name.

## Pauses and suspends
The kernel's timeouts count ticks, and leases count the boot clock. A gate that is open when the two part stays open too long. Folders' attributes always had this weakness, and absent names now share it.

**A pause.** A guest with Linux 6.12 and 250 ticks a second asked for one absent name without a break. Its emulator was stopped for 5 s, while another mount made the name. The guest then went on missing it in five of nine pauses, for 0.6 to 5.7 ms.
That is until its next tick or two, which bring the count up to date. So this is a new wrong answer in a case that 0.5.0 got right, and `--ask-names` is there for it. It is listed as [W101](bugs/W101-kept-names-after-a-pause.md), with what has been tried since.

**A suspend.** The mount has `systemd-logind` delay each suspend until it has dropped all timeouts, and gives none until that is over (`RuleShutBeforeSuspend`). One that cannot reach it keeps no names, unless its kernel cannot suspend.
In the same guest, a program made 707 calls in 4 s once the suspend had been announced, against 64,000 or more before. So the gates were shut. The guest never woke from a real suspend, so the time after one was not measured.
A write to `/sys/power/state` passes systemd by, and leaves what is left of a second. A call that waits for a FUSE server makes the kernel give a suspend up after 20 s, which the guest did whenever its program kept asking.

## Races
A script had four stopped and starved readers check seven kinds of change on two mounts, for 50 s with each kind of fault. Each run had six faults.

| Fault of the readers' mount | Checks | Wrong | Longest change |
| --- | --- | --- | --- |
| Both processes frozen for 4.5 s | 187,242 | 0 | 2.6 s |
| Cut off for 4.5 s | 361,556 | 0 | 1.8 s |
| A crash | 477,394 | 0 | 0.1 s |
| A planned restart | 656,767 | 0 | 0.3 s |

`TestKeptNamesStayRightThroughFreezesCrashesAndRestarts` is a shorter form. It fails without `RuleGate`, `RuleInheritNames` or `RuleEndLastingName`. The other rules matter only at moments that a race seldom meets, so their tests stage those.

A wider race was written, and is not in the tree. It adds a caller that keeps taking the changing folder's lock by `rmdir` of a plain file, and callers that come back to a folder long after its change and open it with `O_PATH` first.
It also failed without `RuleGateTimeout`, `RulePassHolder`, `RuleAwaitName` and `RuleAwaitLapsedName`, always in its first round, and gave no wrong answer in about 90 runs with the rules. But once, with five copies on four cores,
the serving process that it meant to crash was already gone. The keeper may have replaced a starved one, which was not shown.

## What it gains
A warm failed look-up sends no request, and takes 2.5 µs against 84. A `stat` sends two where it sent up to four. [The table of lanes](lanes.md#three-trials) has the other calls, which gain little.

Render night ran on 0.5.0 and on this at the same time, on the same four cores of a crowded machine. It had one task a second, frames of 1 to 2 MB and 15,000 failed look-ups, for 20 s. The new program also has this release's work on reads and writes.

| | 0.5.0 | with kept names |
| --- | --- | --- |
| The mounts' processor time for a task, ms | 368, 407, 518 | 168, 198, 202 |
| A task's start, median, ms | 574, 632, 687 | 127, 152, 124 |
| The slowest start, ms | 832, 805, 1,268 | 162, 197, 151 |
| `job-starts`, tasks a second | 8.6, 10.5 | 9.5, 10.8 |
| Its p99, s | 2.14, 1.71 | 1.88, 1.60 |

`job-starts` was meant to double, and did not. It misses only 633 names, and opens over 800 files at eight requests each. With render night's usual number of misses, a task's processor time likewise fell by less than the noise.

## Who keeps no names
A user's mount cannot open handles, and some containers refuse real-time priority. Those give programs timeouts as before. So does a mount from its first sight of Samba or Ganesha, whose steps it must see, or of a caller outside its PID namespace.
A planned restart ends all kept names first. Since 0.7.0 no program that knows of none can take a mount over ([N206](bugs/N206-names-outlive-their-voucher.md)).
