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
