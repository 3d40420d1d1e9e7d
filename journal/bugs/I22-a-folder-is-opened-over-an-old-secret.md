# I22: a folder was opened while an old copy in it was still open

**Found by** a fixer, a model, by reading the code.

**How it showed.** Files in a private folder were closed or removed, and the folder was then opened. A share, a list, an exclusion or one error opened its copy over the old files.

**Cause.** A folder got its rights whatever had been left undone below it.

**Fix.** A share that is to open an old folder sees to all below it. Where anything was unlisted, excluded or has failed, the job first compares the rights there, and fails rather than lay a file bare.

**Tests.** `transfer.TestAFolderIsNotOpenedOverAnOldSecret`.

**Cost.** It costs only where somebody gains entry to an old folder. Shares then repeat each other's work below it, and a list describes all of it.
