# V213: idle watchers take a node past its memory, and paused ones end a sound one

**Found by** two testers, both models, on real processes.

**How it showed.** About 200 idle watchers of a tree on 1,024 shards took nodes of 576 MiB past `--max-memory`. And with 1,920,000 watched files on a node, eight paused watchers made a sound one exit with "no room".

**Cause.** A watcher has a call waiting on each shard, whose goroutine takes about 8 KB. That was counted as 1.6 KB, against a bound that did not follow the node's memory. Notes shared that bound with the watched files, so a watch that was forgotten for others' notes had no room to begin again.

**Fix.** Watches, their files and their notes each have a bound. Those of watches and notes follow `--max-memory`, and only a watch with over 256 notes is forgotten when the node has too many.

**Cost.** Three nodes of 576 MiB now refuse such watchers from between 60 and 80 on, and peaked at 491 MiB. One waiting call for each watcher and node would admit many times more. That needs a new method and a way to follow moving shards, and was not built.

**Tests.** `watch.TestANodeRefusesTheWatchersForWhichItHasNoMemory`. `TestPausedWatchersNotesEndNoWatcher` guards the new bound on notes. The old fault needs two million files, so only the tester's steps showed it.
