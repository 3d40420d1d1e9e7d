# B37: four garbled replies end a starting node

**Found by** seed 701547 of the simulator.

**How it showed.** A node exited, and said that the configuration in the bucket was damaged. It was sound.

**Cause.** The bucket garbled a share of its replies, and any four failed checks in a row were blamed on the object.

**Fix.** The object is blamed once the same bytes have failed four times, or sixteen reads have failed in all.

**Cost.** From the code: up to twelve more GETs through a link that garbles every reply.

**Test.** `config.TestGarbledRepliesAreNotTakenForADamagedConfiguration`, seen to fail without the fix.
