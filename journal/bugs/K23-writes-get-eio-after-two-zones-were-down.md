# Writes got EIO after two zones had been down for over 11 minutes

**Found by** the tester of the core, a model, as a lead.

**How it showed.** In the simulator, two zones were down for 12 minutes, and came back with their disks. A write that had waited gave EIO.

**Cause.** The owner in the third zone went on counting time, though it could answer nobody, and logged a record that dropped old answers. The next owner kept that record. The client's polls had got through, so it had no [mark](K6-eio-after-a-long-cut.md).

**Fix.** An owner drops answers only after 11 minutes in which it was without its lease, or did not run, for a minute at most.

**Test.** `simulation.TestAWriteOutlastsALongOutageOfTwoZones`, seen to fail without the fix. With it, 54 calls through real mounts waited out 11 minutes and succeeded.

**Cost.** Answers are kept longer after an outage.
