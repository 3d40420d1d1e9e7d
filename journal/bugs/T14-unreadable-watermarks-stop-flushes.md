# T14: watermarks that could not be read stopped every flush, and a list of clients all purging

Found by the second tester of the core, a model. Both came with earlier fixes, and no release had them.

## How it showed

After a start, every GET of `watermarks/CLUSTER` gave 500. No node could checkpoint, the journals filled, and writers waited for good. With `watermarks/CLUSTER.clients` failing instead, no removed file left the bucket, and nothing said so.

## Cause

A node must find its life in the watermarks before its first seal, and must read the list before it purges. Either object was replaced if it was missing or garbled. Any other error was repeated for ever.

## The first fix was wrong

It overwrote either object once its GETs had failed for 30 s while the store answered for a key beside it. The tester of the servers' fixes, a model, showed that it missed a GET that hangs. A developer, a model, then saw the worse fault:
it destroyed what it could not read. Half a minute of errors after a power cut wiped out the only [evidence of old disks](J14-two-old-disks.md), and a cut-off worker's open files were purged. Nor did it help with a store that refuses to write the watermarks.

## Fix

Neither object is overwritten unless it has been read.

**The list of clients.** A node that has not read it assumes the worst that it could say: some silent client may have open any file that is older than the shard's owner. Later files are purged as usual. The log names the object.

**The watermarks.** A second small object, the spare, takes the life at each start, and that is enough for a seal. It also takes revocations that the watermarks have not within 5 s. At first that was 45 s, and a tester of the servers, a model, showed that no command waits so long for a node. A salvage with no configuration goes by the later of the two.
The history could not serve. Its entries outlast a backup that is copied over the bucket, so they cannot tell a run that has been undone from one that the watermarks missed. The spare has one name, so the backup takes it back.
A backup may be older than the spare. So the spare is made only after the watermarks have the life, notes their epoch, and counts for nothing beside earlier ones.

**A new tree** has no older backup, so `format` and `restore` make its spare at once. Only a store that refused to write the watermarks showed this part, since a missing object reads as missing.

## What is left, and why

- **The first run after 0.2.0** has no spare, so its flushes wait for the watermarks. Suppose that a run on a tree of 0.2.0 stored seals without having changed the watermarks, and the configuration were then lost. The bucket would be, bit for bit,
  what it is if a backup was copied over that run first. A salvage must take the seals in one case and refuse them in the other. Flushes also wait if both objects fail.
- **After a power cut** takeovers wait for watermarks that cannot be read, since those may show that writes are lost. Only an operator can give that up, by deleting the object.
  Committed positions in the spare were not built. A takeover could not tell whether they are as new as the watermarks, unless those always waited for the spare. One failing object would then stop both.
- A planner that cannot read the list stores none. If it can be read again only after all nodes have restarted, it lacks the workers that came meanwhile.

## Tests

`fsck.TestANewTreeFlushesPastBadWatermarksAndASalvageFindsIt`, `fsck.TestARunFlushesPastBadWatermarksAndASalvageFindsIt`, `fsck.TestASalvageDoesNotGoByASpareThatARestoreHasLeft`, `shard.TestAListOfClientsThatCannotBeReadKeepsOnlyOlderFilesAndIsNotReplaced` and
`watermark.TestALedgerWhoseReadsHangIsLeftAsItIsAndStopsNoLifeOrRevocation`. `fsck.TestAFirstRunFlushesPastBadWatermarks` is expected to fail.

## Cost

One PUT for each start of the tree, and one appended field. While the planner cannot read the watermarks they grow old, as in an outage of the bucket. An object that stays unreadable needs an operator.
