# Open files were purged while their worker was still heard

**Found by** the tester of the core, a model.

**How it showed.** A worker with 400 files of one folder open lost its large packets for three minutes, and another removed the files. All 400 were purged, and gave ESTALE. A full cut lost none.

**Cause.** An owner spares a removed file that a Keep has named lately, or whose user is silent. The list of 400 did not fit a small packet, and never arrived. Heartbeats did, on each new connection, so the worker was not silent either.

**Fix.** A client also counts as silent while its list may not be getting through. That is so if its poll says that no round of Keeps has succeeded for 45 s, or if it is heard but has not polled for as long.

**Tests.** `simulation.TestOpenFilesOutlastALinkThatCarriesPollsButNotTheirList` and `TestOpenFilesOutlastALinkThatCarriesReadsButNotTheirList`, each seen to fail without its half. The finder's case keeps all 400.

**Cost.** One appended field in a poll. While a worker has a file open on a shard that is not served, other shards keep the removed files that it has used, as for a cut.

**What failed.** The word in the poll alone passed its test, and not the finder's case. There the list held up every poll to the owner, and only heartbeats got ahead of it.

**Passed over.** Keeps that fit a small packet: TCP joins them again, unless they go one at a time.
