# One command for every comparison

## The problem

Figures beside MooseFS, or beside an older release, came from `bench all`, `bench loads`, `bench lone` and scripts around `tar` and `cp`. Medians and ratios were worked out apart each time.
No row had 16 callers on one mount, eight streams, a tile or a listing.

## What was chosen

`shoal bench all` has 33 rows, of which 14 existed. It keeps those rows' names, and the fields of its JSON file. `shoal bench compare` reads those files.

| Question | Choice | Why |
| --- | --- | --- |
| Where do 16 callers run? | On one mount | A worker has one, and its locks and queues are what these rows should show. The loads use every mount |
| Real `tar`, or its calls? | The real programs | Their `chown`, `utimes` and `copy_file_range` are much of the cost. The price is that `--sync` and the gate on slow calls do not reach them, and Go clients skip these rows |
| What does the seed change in the tree? | Only the bytes | Each run needs new data, but runs with other names and sizes could not be compared. `--shape` changes those |
| How are runs grouped? | By file name, as `NAME-1.json` | A shell's pattern then names a system, and files of 0.5.0's `bench all` need no new field |
| Which ratios? | The last system against each other | A change is judged against both the last release and a peer. Above 1 always means faster, also for times |
| What of runs in several shapes? | Each shape is a row | A median over different work would hide a loss in one shape. The geometric mean takes all that every system ran |
| What of runs that differ? | They are refused | Other threads or sizes, or a failed gate, would give a ratio that looks as good as any |

Rows run for 3 s and write at most 512 MiB, where their own commands have 5 s and 1 GiB. A whole run took 4 minutes on Shoal and 3.7 on MooseFS, each on three cores of an overloaded machine. The warm-ups and fixed durations are up to 2 minutes of that.
No speeds are given here, since those runs were only meant to show that every row works.

## Limits

- Rows share a cluster, so a row may meet the flush of the one before. The light rows therefore come first. To time a row alone, give `--rows`.
- A row of the tree is one run of a program, so only the range over several runs shows its spread.
- Where a task takes seconds, 3 s hold too few. Give a longer `--duration`, or use `shoal bench loads`.
- The floor is timed right after `write`, and not between its calls as `bench lone` does.
