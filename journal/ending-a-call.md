# Ending a call

## The problem
A worker was cut off, the farm killed its task and ran it elsewhere, and the worker came back. The dead task's write and
truncate then landed on the good frame: 2 frames of 2 were spoilt, with no error. The client saw a cancelled change
through in the background on purpose, so that it could not overtake the same client's next change. That ordered it against one
client's changes to one inode, and against nobody else. A cancelled rename replaced a later file even of the same client.

To drop the change is not enough, since its bytes may be in a socket or a switch. Three things must hold:

1. No owner logs the change after a moment that the client knows.
2. If it was logged, nobody sees the old value after a second moment that the client knows.
3. The call lasts until then, unless an owner answers first.

## The deadline
Clocks have no common origin, so a deadline must be in the owner's clock. Only the last design was built. The others fell to the cases named.

| design | why not |
| --- | --- |
| a duration in the request, counted from its arrival | The time in the network is the very thing to bound. |
| calendar time | It jumps. The simulator moves it by two days. |
| a deadline in the ticket, from a reading in the last result | A write that waits for the journal, or behind 100 MiB on a slow link, expires and sends its bytes again, perhaps for ever. Each first change at a node needs a reading first. |
| that, with a message that extends it | A timer and a table in the client, and a second table in the owner. |
| **a deadline on every frame of the connection** | Chosen. |

Every frame header has eight more bytes. The server puts its clock there. The client puts the reading that this clock will surely have
reached in 3 s. Frames keep their order, so a deadline cannot overtake a cancellation, and one deadline serves all of a
connection's calls. A waiting caller already pings every 1.5 s, which extends it. An owner that finds it passed pings the client,
and goes on with the bytes that it has. So a deadline never fails a change, and nothing about it is stored.

Drift of 3% eats the 3 s after about 90 s without a frame. The first change on a connection that has been idle for so long costs one more round trip.

The owner checks the deadline under the shard's lock, just before the record gets its position. In a transaction that record is the decision. It does not wait
there, since intents hold readers back: it aborts, waits for the client, and plans again.

## Logged, but hidden
A change that was logged in time may wait for a slow disk or a silent holder, while readers get the old value. We first meant to
make reads wait once the change's deadline had passed. That is too little, since a holder that is cut off reads its cache
for a lease term more. It is also too much, since it would hold readers up behind every silent holder.

So the call lasts a lease term longer, 6.2 s in all, and a read waits only for a change that has been hidden for a lease term. By then every
holder has lapsed, so such a read waits only for a disk. The owner needs just the time at which it logged the change.

## Withdrawing
Six seconds for each Ctrl-C would be absurd on a sound cluster. So a call that is given up first withdraws its ticket. The owner waits for
any try that is at work on the slot, and either returns its answer or logs a refusal. That takes one commit, works across owners, and
tells a cancelled call that it succeeded if it did. A change that never left the client is simply dropped.

`Close` first left these waits running, and two tests under virtual time failed on the sleeping goroutine. They were right: a
program that exits after `Close` would have ended its calls early. `Close` now waits for them.

## What shows it
- Four schedules each fail without their rule: bytes that arrive before the deadline, and after it; votes that arrive after it; a commit that outlasts the call.
- Half of the simulator's writers give changes up at random. Porcupine has no "maybe", so such a change enters the search as two
  operations within its call, one of which does nothing, and the first to be placed counts. Without the wait, the first seed fails.
- `shoal check killed-jobs` kills jobs in a write, a truncate, an unlink and a rename on a mount that is cut off. On a busy machine they were gone in 6.3 s when
  killed 0.3 s into the cut, and in 4.7 s when killed after 5 s.

## What is left
- If a mount is killed with its keeper, the kernel ends its calls at once. Their changes may still land within 6.2 s.
- It rests on clocks as leases do. An owner's thread that stops for seconds between the check and the revocation, while its other threads run, would also break it. It has not been modelled.

## Details as of 0.6.0

The ticket names one of the client's 256 slots on the shard, and a sequence number. The record holds the slot's answer, so a retry
gets the same answer from any later owner. Answers are kept for 10 minutes, and a silent client's for a day; a shard can tell when it has dropped one
that might matter, and then refuses the change. A client's id is a hash of its credential and a secret, and no request may name another (`base/wire/identity.go`).

**A call that is over stays over.** Each frame from a client carries a deadline, 3 s ahead by the node's clock. The owner logs a change, or a
transaction's decision, only before it, and otherwise asks the client for a new one. A call that is given up withdraws its ticket. If no owner
answers, it waits out the deadline and a lease term (`frontend/fsclient/deliver.go`). By then no cache has the old value, and a read at the owner waits for a
change that has been hidden for so long.
