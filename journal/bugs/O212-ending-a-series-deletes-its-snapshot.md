# O212: ending a series got its shared snapshots deleted

**Found by** a tester, a model.

**How it showed.** A daily series was ended with `--keep 0`. Its newest snapshot was still in a shorter series too, and was deleted when that let go. Without the command it would have stayed for 30 days.

**Cause.** The snapshots only left the ended series, so the other was then the last to keep them.

**Fix.** They leave every series, and so stay until somebody deletes them.

**Cost.** Ending a short series also keeps for good the few snapshots that it shares with a longer one.

**Test.** `config.TestAnEndedSeriesKeepsTheSnapshotsThatItShares`.
