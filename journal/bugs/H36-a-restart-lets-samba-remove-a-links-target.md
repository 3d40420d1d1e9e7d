# H36: a restart of the mount lets Samba remove a link's target

**Found by** a tester, a model, who tried to break the fix of [H29](H29-a-put-off-removal-is-judged-by-the-last-handle.md) on Samba 4.25.4.

**How it showed.** A client kept trying to remove a file through a link, and the target went in 3 of 8 remounts and 4 of 11 crashes. A handle that was held through a link to an empty folder, or to an unreadable file, removed the target after every restart.

**Cause.** The steps of an open were not in the ledger. The new process also checked nothing until Samba had looked a name up.

**Fix.** An open that a link may have led to now has a record in the ledger, and a replayed request counts once. A process that inherits any of Samba's routes checks from its first request.

**Cost.** Each such open has a record for as long as its route. That was not timed.

**Tests.** `packaging.TestSambaSparesALinksTargetIfItsMountCrashesDuringTheOpen` and `TestSambaSparesTheTargetOfAHandleThatOutlastsItsMountsProcess` failed without the fix. They need Samba 4.22 or later, so CI skips them. The tester's script lost nothing in 16 remounts and 23 crashes.
