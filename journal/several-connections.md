# Several connections to a node

## The problem
Between separate machines, one connection carried 80 MiB/s, and four carried 186. On render night there, a write spent 12 ms at its owner, though a replica answered in 1.7 ms.
Batches averaged over two records, so writes were waiting for one of the four places in a peer's pipeline, and small ones behind large ones. A [crash on saturated links](bugs/J17-crash-on-saturated-links.md) also still broke the limit of 10 s in half of its runs.

## The design
- **An owner has one light route and four heavy ones to each peer.** Each has its own connection and pipeline. A log with up to 32 KiB to send takes the light one. Others take the first heavy route that has little in flight, and keep to it until their records have landed.
- **A replica restores the order by positions.** It had used the serial numbers of batches, which mean nothing across connections.
- **A peer that lags gets no further connection.**
- **A client spreads its large writes in the same way,** once 256 KiB of them are unanswered at a node. Its reads no longer wait behind megabytes of its own writes.

Connections are dialled when first needed, so a lone writer has no more than before.

## What each step gained
Six nodes had links of 10 MB/s, 32 jobs each kept 1 MiB in flight, and one node vanished. Each row includes the kept ones above it.

| Step | The longest call, in each run, s |
| --- | --- |
| Before | 11.3, and 8 to 15 in twelve earlier runs |
| Heavy routes between nodes | 11.4, 21.4 |
| Clients spread their writes | 7.3, 10.5, 12.1 |
| A lagging peer gets no further connection | 7.5, 7.8, 8.5, 9.1 |
| A large write is sent to the next owner during the takeover, and waits there | 7.0, 7.6, 8.0, 8.1, 8.9, 9.1, 9.8, 10.0 |
| An owner whose writers have waited long may have more in flight (7af6ee7d, not kept) | 7.1, 7.2, 7.5, 8.1, 8.2, 8.4, 9.8, 14.7 |
| A repeated write does not wait for its third replica | 5.3, 6.0, 6.4, 6.6, 6.7, 6.7, 6.8, 6.8, 7.0, 7.4, 7.5, 8.4 |

On loopback, sixteen writers neither gained nor lost.

## Wrong guesses
- **More connections first made things worse.** A full link is shared by connection. The node that is left alone in its zone gets a copy of everything, and its own clients fell from 27% of its link to 9%.
- **We took writes that stayed 10 s at one owner for a lack of bandwidth.** More in flight did not help them. A write that has waited 2 s for its third replica may have passed its deadline. It renewed that, and then waited 2 s again. The long stays ended once that second wait did.

## What is left
One shard's records still take one connection at a time. With three nodes the limit is still broken in about half of the runs.
