# N201: a folder's old mode came back after a `chmod`

Found by a tester, a model. It was new in 0.6.0. **Fixed.**

## How it showed
One worker closed and opened folders in which a user of another worker was working. Opens that began up to 37 ms after the `chmod` had returned obeyed the old mode: 12 within 176 changes, beside 256 walking threads.

## Cause
The voucher's `statx` was answered with attributes that had been read before it was sent, up to 50 ms before or more. If the lease had been revoked meanwhile, the reply had no timeout, but still had the old mode.
The kernel takes any reply that is newer by its request, timeout or not. It then discards the replies that are under way, and judges their callers by what it has.

## Fix
The kernel's copy never goes back as long as each reply that it takes was current at some time after its request came. So all replies now get their attributes in `mount/outward.go`, and say what they know of them.
Those whose lease has gone, and those that are made up or only remembered, are preceded by a drop, so the kernel discards them. A reply that may be taken with another mode or owner than the confirmed one withdraws the confirmation.
Before, a link, a look-up by handle and a push of the size could each change the kernel's mode behind the mount's back. That was found by reading, and not shown.

The voucher also gets no timeout for a slowed user's call, since others must be seen to come to that folder. That too was found by reading.

## Cost
Each reply with attributes takes the node's lock once more. The pinned counts of requests and notifications are the same.

## Tests
`TestALateVoucherBringsNoOldModeBackOnlyByTheRule` stages it. `TestOneFileMakesTheAttributesOfAMountsReplies` keeps other files from making attributes.
`TestEachAnswerObeysTheLastChangeOfRightsAndNames` is a seeded race of modes, owners, ACLs and names, with three users of whom one is a squashed root. `-rights-checks` and `-rights-walkers` make it longer and wider.
