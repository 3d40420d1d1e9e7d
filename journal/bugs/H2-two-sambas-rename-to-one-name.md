# H2: a rename that may not replace has two winners through Samba

**Found by** a tester, a model, on real processes.

**How it showed.** Clients of two gateways renamed their files to the next free version. In 14 of 30 turns both succeeded, and one file was lost. With Samba 4.22 and 4.25 it was 28 of 30.

**Cause.** Samba looks at the new name, and then calls plain `renameat`. The newer releases use `RENAME_NOREPLACE` only to make folders.

**Fix.** The mount keeps the last eight names that each thread was told are absent. Samba's rename to one of those may not replace. The first idea was to ask whether Samba holds the target open, as for [H1](H1-samba-removes-another-file.md), but a trace showed that it closes that first.
The names are not in the ledger, so a mount that restarts between Samba's look and its rename leaves that one rename unguarded.

**Cost.** Each look-up compares eight entries, and one that finds such a name reads a link in `/proc`. That was not timed. A rename that may replace also fails if it loses this race, since the mount cannot tell the two kinds apart.

**Test.** `packaging.TestARenameThatMayNotReplaceHasOneWinnerAmongSambas`.
