# O204: the live page showed a dead cluster as healthy

**Found by** a tester, a model.

**How it showed.** With every node dead, the page said "Healthy" for as long as any text was selected, and for 27 s if the bucket was cut too. Silent nodes had "0B" unflushed.

**Cause.** The script swapped nothing during a selection. The server never looked at the age of its sample, while the sampler waited out its timeouts. A missing figure was a zero.

**Fix.** A sample that is 5 s older than one round is replaced by "No answer", with no figures. A selection holds the page only while its health is unchanged, and the page says that it is held. A hidden tab is marked as old. A silent node's figures are "unknown".
The smaller faults went with it: scrolling is kept, problems are not cut, names are isolated for right-to-left text, and the plot has a legend, MiB/s, and zero nodes in an outage.

**Cost.** A round that takes over 5 s longer than `--every` blanks the figures, even if the cluster is sound. With the default, a death shows within 8 s. A longer `--every` adds to that.

**Tests.** `live.TestAnOldSampleDoesNotPassForThePresent`, and the browser's test, which now kills the nodes during a selection.
