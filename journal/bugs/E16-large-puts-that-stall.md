# A node whose large PUTs stall is relieved late, or never

**Found by** a tester of the latest fixes, a model.

**How it showed.** One node's route to the bucket drops large packets, or its proxy takes a large body and never answers. Pulses and GETs pass. Its shards do not flush, the journals fill, and large writes wait. Before [E12's last fix](E12-a-shared-proxy-herds-all-shards.md) the node that lost packets was relieved after 380 s, and with it never.

**Cause.** A stall looks like a thin link, which is no fault. So each try of the PUT gets twice the time, and nothing is probed until five have failed. A large probe that times out then passes. E12's fix had also dropped the probe of 64 KiB that went before it.

**Fix, of the last part.** A large probe that times out passes only if one of 64 KiB is then stored. `probe.TestANodeIsBarredIfItAloneLosesLargePackets` was seen to fail without that.

**Left.** Relief takes about 7 minutes, and does not come if 64 KiB pass. `probe.TestANodeIsBarredIfItsProxyNeverAnswersLargePuts` is expected to fail.

**Passed over, and not built.** Probing after the first timeout, and blaming a node if the witness stores that size in a quarter of the time. A sound node whose link is full of flushes, as after an outage, would meet both conditions, and its relief would add to the flushes. That needs a trial on saturated links, for which there was no time.
