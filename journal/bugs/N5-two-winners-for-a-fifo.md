# N5: two workers both won the rename of a FIFO

Found by the review of the whole system, a model. The manual admitted it.

## How it showed
21 of 400 races had two winners.

## Cause
Special files got no stand-in. The kernel opens a FIFO without a request, so a wrong guess would have given two programs two different pipes.

## Fix
A stand-in now goes only to a caller that is in a rename or cannot be seen, so special files get one too. A FIFO's refuses GETATTR, which an open needs, and the kernel then looks the name up again.

## Test
`TestOnlyOneWorkerClaimsATask`.

## Cost
None beyond [N11's](N11-two-winners-of-a-rename.md).
