# Warm evenings

## The problem
Six day nodes keep about an eighth of the hot set, and the night nodes come with empty disks. So each evening's first tiles waited for the bucket.

## Options
Only the chosen ones were built, and the comparisons are reasoning.

| | |
| --- | --- |
| Copy from the day nodes | They lack most of it, and their links are the limit while the cluster grows |
| Hand lists to the day nodes in a drain | Spot nodes may vanish without one |
| Keep lists in the bucket | Chosen. An entry takes 28 bytes, so 40 TB take 280 MB for each zone |
| One list for each node | The day's reads would overwrite the night's, and tonight's names may differ |
| One for each node and period, of which a joiner reads all in its zone | Chosen. Older ones count half for each day |
| A fixed rate of loading | The present one, 4 MiB/s for each core, would take all night |
| A window that follows the round trip to a neighbour | Chosen. It sees a queue at the link and at the processors alike |

The morning uses the same loading. It starts only once a zone has halved for a minute, so that one restart does not replace today's chunks with yesterday's.

## What is known
In `TestNewNodesLoadWhatWasHotLastNight` every node vanishes and nine others join. They make one GET for each hot chunk and zone, and none for what was only scanned. No
first tile then waits for the bucket or crosses a zone.

Sixty real nodes on four cores read tiles of 512 MiB, shrank to six, and grew again with empty disks, once. Each of the 54 loaded its part within 1 s of having read the lists. In the first 5 s of
reading, which began 3 s after the growth, the slowest tile took 31 ms, so none waited for the bucket, and 2.1% of the bytes crossed a zone.

Three nodes grew by nine with empty disks, on limited links, and each of those loaded about 190 MB with no reads under way. That took 1.2 to 1.35 times what a link of 20 MB/s allows,
and 1.2 to 1.4 times at 60 MB/s. The three had saved no lists, since they had run for under ten minutes, so the hit rate was not compared.

On separate machines, the morning's loading competed with the work that the day nodes had just taken over. It now shares the pace of the leavers' pushes.
