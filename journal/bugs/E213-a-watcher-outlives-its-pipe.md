# E213: a watcher outlived the reader of its pipe

**Found by** a tester, a model.

**How it showed.** `shoal watch FOLDER | grep -m1 close` hung until the folder's next event. [E207](E207-warm-succeeds-with-nothing-loaded.md) has the two faults of `warm` that share this id.

**Cause.** Only a write notices that a pipe's reader has gone.

**Fix.** The command polls its output, as `tail -f` does, and then ends as on SIGPIPE.

**Cost.** One idle thread.

**Tests.** `watch.txtar`.
