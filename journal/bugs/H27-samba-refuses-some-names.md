# H27: Samba hides and refuses names that begin with `._`

**Found by** a tester, a model.

**How it showed.** `rsync` onto the share exited with 23 at `__init__.py`, whose temporary name begins so. A worker's files with such names could not be opened.

**Cause.** `vfs_fruit` keeps resource forks under those names, and by default vetoes them all.

**Fix.** The packaged settings have `fruit:veto_appledouble = no`. The mount guards such a file like any other while Samba has it open. Forks cannot go elsewhere, since an extended attribute holds only 64 KiB.

**Cost.** Workstations see the files of resource forks, as workers always did. Samba still moves and removes `._NAME` along with `NAME`, as macOS does.

**Test.** `packaging.TestSambaServesNamesLikeThoseOfResourceForks`.
