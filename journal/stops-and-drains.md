# When a machine may be thrown away

A drain and a stop both end by telling the operator that disks may be deleted. Both could be wrong.

## The rule now: it holds until an operator asks
The two designs below each guessed which machines might come back, and testers found five more ways: see [O2](bugs/O2-safe-to-delete-stops-being-true.md).
So both of the options that were first passed over, for breaking scripts, are now in force. A stop holds until `shoal start`, and a drained name stays out until `--undo`.

| Who asked | What holds | Why |
| --- | --- | --- |
| An operator's stop or drain | Everything, until an operator undoes it | They were told that the disks may go, and may act on that at any time |
| The autoscaler's drain | The name, until it or an operator asks | The nights must need no command. It must not undo an operator's drain |
| A signal | After a stop, only the machines that were away or announced | Every reboot sends one |

Names are barred, and not volumes, since a machine may come back with an empty disk. A flag that asks for the fence would leave the default unsafe.

The rest of this page is how the first designs came about.

## A drain followed volumes, and machines have names
A draining machine came back with an empty disk, joined under its name as a new node, and was given shards. The drain saw its old volume go and returned,
and the autoscaler stopped the machine by name.

| Option | Verdict |
| --- | --- |
| A joiner inherits its namesake's drain | Misses the one that joins just after the old volume has gone |
| Refuse a drained name until it is asked for | Closes every window, but breaks "start it again, and it joins by itself" |
| The drain follows every volume that has the name, and the autoscaler drains again before each try of its hook | Chosen |

A machine that reboots and joins while the hook itself runs is still stopped unasked. That is one node's crash, which loses nothing.

## A booting machine undid a stop
Any node that starts brings a stopped cluster back. So machines that the autoscaler had started minutes earlier did that, the mounts wrote on,
and the operator deleted the journals as they had been told that they could.

| Option | Verdict |
| --- | --- |
| Only a command restarts a stopped cluster | Safe, but breaks every script that starts nodes after a stop |
| Ignore new names for some minutes after a stop | A guess at boot times, and it holds up a restore on new machines |
| Compare the machine's boot time with the stop | A day node that is started by hand booted long before, and a machine that is only ordered has not booted yet |
| Record the names that may be on their way | Chosen. The autoscaler announces a name before its hook, which is refused once a stop has begun, and a stop adds the nodes that are down |

Machines that something else starts are not known, and can still undo a stop. If their disks are then deleted, a salvage loses only what was written since.

In seed 200516 three nodes were down at a stop and the other three were being drained, so every node that came back waited, and logged that `shoal stop --undo` ends that.
The simulator's operator then did so when the product said that every node that it wanted was waiting, and so could not see a wrong list. It now lifts each stop that it has made, and asks nobody.

## Details as of 0.6.0

The node joins by itself, unless `shoal stop` or a `shoal node drain` of its name keeps it out: then it waits, and its log says for which command.
It refuses a fourth zone, a zone that differs from another only in case, and a journal folder that has served on another copy of the bucket. SIGTERM or Ctrl-C drains it, and it exits with 0 once its journal is no longer needed. If
the drain would leave one zone, it serves on until that changes. Once every living node has been told to stop, the cluster
stops cleanly and they all exit with 0. A node that cannot drain and hears no other zone for 10 s exits with 1, and its
journal is still needed. A second Ctrl-C stops it at once, as a crash would.

SIGUSR1 is for a restart or an upgrade. The node hands off its shards, keeps its journal in the
cluster, and exits with 0 once no write waits for it. If that would leave one zone, it waits its turn.

SIGTERM to every node stops the cluster cleanly too, but the first of those nodes that starts brings it back. One that was down then, or that
`shoal autoscale` had started, waits for that or for `shoal start`. Run `shoal stop` before you delete any journal.

- **Copies at that moment:** The bucket has the data, or three zones do. If only two zones have a staying node that is up, it is those two, as for any write made then. The drain does not wait for the third; its copy is made when it is back, and `shoal status` is unhealthy until then.
- **SIGTERM:** Starts the same drain, as soon as it is allowed. It is paced only as far as lets it end within half of `--notice`, and goes on if it is late. Sent to every node, it stops the cluster cleanly.
- **One zone left:** The drain is refused, and the node goes on serving. Nodes that are down do not count. If the second zone goes down later, the drain waits for it.
- **Coming back:** A name that `drain` has emptied stays out until `drain --undo`. The autoscaler asks back only those that it has drained itself. One that SIGTERM has emptied, wholly or in part, joins as soon as it starts.
- **Reversing:** `drain --undo` gives the nodes their share again, and the waiting `drain` fails. Nodes that are still joining can be drained.

### The autoscaler

- **The scripts:** `--start` and `--stop` are shell commands, run with `SHOAL_NODE`, `SHOAL_ZONE` and `SHOAL_SPOT` set. Each has 5 minutes, after which all that it has started is killed. So is what a failed `--stop` leaves running. A script is run again if it fails, and must be safe to repeat. A slow one holds up only the nodes that began with it.
- **Spot nodes:** With `--spot`, `SHOAL_SPOT` is `true` from the number `--min` on, and otherwise `false`. `--start` is run again for a spot node that has been down for 30 s.

The autoscaler drains all the nodes that are to leave in one step, and runs `--stop` only for a name that it has just seen drained. A machine that
comes back under that name stays out until the autoscaler starts it again. It does not start a name that you have drained, until `shoal node drain --undo`. It begins no drain in a cluster that is not healthy, keeps
the last steady node of each zone whatever its number, even if its drain has begun, and does nothing while the cluster is stopped. It also stops surplus machines
whose nodes have never joined, have left in a stop or on a signal, or have been forgotten. If a node is wanted back before its `--stop` has succeeded, and does not join within `--join-timeout`, its machine is stopped and started again. So is that of any spot node that does not join in that time.

A `--stop` that timed out, was killed, or failed while its commands still ran may yet take effect. So that name is not started until those commands
have ended, and a repeat has finished. After its own restart the autoscaler repeats `--stop` for each name that it had drained.
If it was killed during a `--stop`, and now has another host name, user or `TMPDIR`, it cannot see the old commands and leaves those names alone.
End the commands, and run `shoal node drain --undo`.
