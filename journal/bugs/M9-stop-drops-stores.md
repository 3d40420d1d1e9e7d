# SIGTERM to a sound mount lost stores

**Found by** the review of the design, a model.

**How it showed.** The mount and the job both exited with 0, and the file had its old bytes.

**Cause.** The mount ended its client and its connection with dirty pages still in the kernel.

**Fix.** It first ends every write lease, and fills no page that could be stored to from then on. If the cluster refuses a write-back, or does not answer for 20 s, it exits with 1.

**Test.** `mount.TestAMountThatIsStoppedSavesItsStoresAndLeavesNoPage`.

**Cost.** A stop during an outage takes up to 20 s more, if there are stores.
