# The live page

A tester, a model, found `status` and `top` good, but had nothing to leave open on a wall. The dashboard needs Prometheus and Grafana. The goal was one read-only page from the binary, with nothing fetched from elsewhere.

## Who draws the plots

| Option | Verdict |
| --- | --- |
| uPlot, in the browser | It is 51 KB and well kept, and shows values under the pointer. But it is no Go module, so either its code is copied into the repository or `go build` needs npm. |
| gonum/plot or go-analyze/charts, in the command | The first links FreeType, whose licence the program does not take on, and as far as we know so does the second. |
| margaid | It needs nothing else, but its last release is from 2023. |
| The code that draws the report of `render-night` | It was chosen, and moved to `base/chart`. It already had panels on one time axis and shaded phases, and gained gaps and tooltips. |

So the command draws the whole page with `html/template`, which keeps users' names as text. The script only fetches it again, and says when that fails. The content security policy allows no inline script and no other origin.
A page on loopback also refuses any other host name, since a foreign site could otherwise point its own name at 127.0.0.1 and read it.

## What it costs the cluster

`top` has every mount count each request under a lock, and has every node list up to 32,768 clients. That is fair for a minute, but the page runs for weeks. So while nobody has looked for 10 s, each node sends one sum and the mounts are not asked. A hidden tab does not count as looking.
The projects take a request to each shard, and are surveyed once in ten rounds. No node counts written bytes since its start, and that counter would be part of the stored configuration. So throughput is the traffic of clients' connections, which includes their probes: about 20 KB/s for a busy mount in our test.

## What the screenshots showed

The test in a browser passed before any of these was found, by looking at its pictures.

- "No node answers" stood above three active nodes, since the status was from before the window. It is now taken after it.
- A node that came back from a crash was marked as a resize. A resize is now a change in the count of members.
- Each draining node had a banner and a bar, which would be 54 of each in the morning. There is now one of each.
- In a narrow window the plots lost their right edge, which is the present.
