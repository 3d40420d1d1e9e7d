# V214: a leaver that crashed in a prepared shrink stalled reads

**Fixed.** Found by a tester of the core, a model, who also traced it.

**How it showed.** Six nodes of nine were drained by command, and one was killed. Looks waited 1.4 to 1.7 s in three runs of three, where under 1 s is promised.

**Cause.** A refused connection tells the others at once that a process has ended. They ignored that of a leaver, which is expected to end, and so waited for 1.75 s of silence.
That suited a leaver that gives up its shards within seconds. In a prepared shrink most of the cluster is leaving, and owns shards, for minutes.

**Fix.** A leaver's refusal is ignored only if it owns no open segment (`member.noteRefusal`). In two runs no look then took over 0.3 s.

**Cost.** None was measured. A node whose configuration is behind may take a leaver that has ended cleanly for dead, which it is.

**Test.** `shard.TestLooksGoOnAtOnceAfterALeaverIsKilledInAPreparedShrink`.
