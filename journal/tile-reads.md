# How much a tile fetches

## The problem
With 4,000 clients the load read 607 MB/s, and the six nodes sent it 1,080. A tile is 4 to 16 KiB at any offset, and
was rounded out to the 16 KiB blocks that checksums cover: 26 KB for 10. The nodes' network was what limited the cluster.

## Options
A model counted requests and megabytes for one client that reads random tiles of one 8 MiB texture, with room to cache it all.

| tiles read | blocks of 16 KiB | pages of 4 KiB | pages, then 64 KiB once a MiB has 16 pieces (kept) |
| --- | --- | --- | --- |
| 8 | 8, 0.2 | 8, 0.1 | 8, 0.1 |
| 64 | 60, 1.6 | 63, 0.9 | 63, 0.9 |
| 512 | 294, 6.8 | 424, 4.9 | 242, 8.0 |
| 4,096 | 384, 8.4 | 904, 8.4 | 250, 8.4 |

Pages alone halve the bytes for a texture that is only touched, and more than double the round trips for one that is used
heavily. The mix beats blocks on requests or on bytes in every row, and costs a fifth more bytes around 512 tiles.

On real machines the nodes then sent 850 MB/s for 860 read.

## Keeping the checksum from end to end
Smaller blocks would change the packs, and quadruple their checksums. Sending the checksums of the parts left out would
let the client check the stored one, at the price of CRC arithmetic. Instead the node sums the part that it sends, and then checks the whole
blocks. A bit that flips before that check fails it, and one that flips after fails at the client. If the check fails, the blocks
go whole, and the client rejects them as it always did.

## A wrong guess
We expected the nodes' network to get a third less busy. At 800 tasks a second it was as busy as it had been at 570, so
the cost is nearer to packets than to bytes, and relaying heartbeats, which came in the same run, has a share of the gain.
