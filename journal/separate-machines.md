# Render night on separate machines

## The questions

One machine cannot answer these. Sixty nodes and 200 mounts on 32 cores measure the scheduler, its disk holds two minutes of full-size frames,
and its limited links are a model of ours. On it, shrinking gave 1.35, 1.44 and 2.47 times the steady p99.

1. What is six nodes' peak with full-size frames, beside 0.3.0's and bare TCP's on the same machines?
2. At 80% of that peak, what do growing to 60 nodes and shrinking cost, and what is a shrink's bottleneck?

The smallest cluster for that has six day nodes of 8 cores, 18 machines of 4 cores with three night nodes each, 12 stores of 2 cores (for their disks),
10 machines of 4 cores with 20 mounts each, and 8 with 475 Go clients each. `internal/lab/bench/machines.sh` is each machine's part.

The first such cluster measured its own load machines, so the second has 25 machines with 8 mounts each, and 19 with 200 Go clients each. It also serves two more questions:

3. What breaks in 12 -> 300 -> 12 under thousands of clients? Three hundred real nodes do not fit on 32 cores.
4. What share of bare TCP do 60 nodes give to reads, with look-ups and frames beside them, and through a drain?
