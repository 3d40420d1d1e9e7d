# F2: a node that workers could not reach lost their returned writes

**Found by** a tester, a model.

**How it showed.** With `--save-on-close`, a firewall closed one node to all workers. Another worker's `ls -l` then cost 1 to 4 of 24 frames up to 300 writes each.

**Cause.** A worker takes about 5 s to find a way through another node, and a write lease could be broken after one lease's term of silence. So whichever worker found its way first broke the others' leases.

**Fix.** A lease for unsaved writes lasts 10 s, as a lock does. To start silences afresh when a node hears no client was passed over, since one blocked link does the same harm.

**Cost.** A look at a file that a dead worker was writing with `--save-on-close` waits until 10 s after the death. A tester measured 9.8 s where it had been 2.9, and 17 s beside a drain, since a new owner starts the time afresh. A worker's own cut of under 10 s no longer loses anything. No message or format has changed.

[F23](F23-a-dead-saver-holds-others.md) has since taken that cost back: only a worker that shows itself alive gets the 10 s.

**Test.** `fsclient.TestAnUnsavedWriteOutlastsTheSearchForADetour`, whose write gets EIO without the fix.
