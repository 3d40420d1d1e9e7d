# Where render night's time goes

## The questions

One machine cannot hold the job at full size: 4,000 clients, 60 nodes, and frames of 10 to 25 MB. [Earlier runs on separate machines](separate-machines.md) gave ratios, but no account of the time.

1. How long does a task wait, beside the least that these machines' round trips and syncs allow under the same load?
2. Do the machines compute, send, use their disks or wait, and for what?
3. In a resize, when have half of the machines finished, 90%, and the last? Why is that one last?
4. With tasks back to back, what limits six nodes, and what limits sixty?
