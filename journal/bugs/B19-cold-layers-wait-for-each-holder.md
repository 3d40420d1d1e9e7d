# A cold read of a layered chunk waited over 10 s when a zone lost the bucket

**Found by** the tester of the core, a model.

**How it showed.** Two nodes of six lost their route to the bucket. Cold reads of plain files took up to 6.7 s, and of files with 12 flushed overwrites up to 13.5 s.

**Cause.** The waits added up. A read waited 7 s for its owner to hand off. The new owner then asked each layer's cache node for it, and gave 3 s to each that had lost the bucket, though that node knew by then.

**Fix.** A node whose requests for the configuration are failing or overdue refuses at once to fetch for an owner, which then reads the pack itself. The finder's longest read fell to 6.3 s.

**Test.** `simulation.TestAColdReadOfLayersDoesNotWaitLongForAZoneThatHasLostTheBucket`, where reads took up to 14 s, and now take 8.

**Cost.** While the bucket takes over 2 s for all nodes, a base or a layer is cached at its owner, and not at its usual holder.

**Passed over.** Refusing readers too: in a slow bucket every node would then refuse, and nobody would read.
