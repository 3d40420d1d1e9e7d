# I17: a repeated export left a killed one's partial files

**Found by** a tester, a model.

**How it showed.** With `--list` or `--exclude '.*'`, half-written files stayed in a delivery.

**Cause.** They were removed as any name is that the source lacks, so only if they were selected.

**Fix.** An export sweeps each folder that it enters, whatever it selects. A partial name says which share and run has made it, so a visit to another share's folder leaves that share's work alone.

**Tests.** `transfer.TestAnExportSweepsPartialFilesWhateverItSelects`.

**Cost.** An export with a list lists each folder of the target that it enters.
