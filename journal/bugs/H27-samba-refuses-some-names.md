# H27: Samba hides and refuses names that begin with `._`

**Found by** a tester, a model. It is open only for an error that its fix has brought.

**How it showed.** `rsync` onto the share exited with 23 at `__init__.py`, whose temporary name begins so. A worker's files with such names could not be opened.

**Cause.** `vfs_fruit` keeps resource forks under those names, and by default vetoes them all.

**Fix.** The packaged settings have `fruit:veto_appledouble = no`. The mount guards such a file like any other while Samba has it open. Forks cannot go elsewhere, since extended attributes are too small.

**Cost.** Workstations see the files of resource forks, as workers always did. Samba still moves and removes `._NAME` along with `NAME`, as macOS does.

**What is left.** A client that removes all that it has listed finds some forks gone. On 4.25, `smbclient`'s `del *` reported two of six, and removed everything. Its `deltree` stopped at the first, on 4.17 too.
With `fruit:resource = stream`, `deltree` removed everything on 4.25.4. But a fork then failed with "disk full" at 256 KiB, which is all that an inode's attributes hold, and a fork that had been saved before was not found.
That would lose what Macs have stored, so the setting stays. The mount could keep the fork, but the next file of that name would inherit it. It could hide the fork from listings, but a copy would then silently lack it. Both were reasoned, and are worse than the error.

**Tests.** `packaging.TestSambaServesNamesLikeThoseOfResourceForks` fails without the setting on 4.17 and 4.25. `TestAFolderWithResourceForksCanBeRemovedThroughSamba` is marked.
