# A revoked admin credential still stopped the cluster

**Found by** the tester of the operator's tools, a model.

**How it showed.** `shoal stop --bucket` with it printed "Stopped.", and `status` said that every node was down.

**Cause.** The nodes' refusal counted as no answer, and the command then wrote to the bucket itself.

**Fix.** A command that goes to the bucket checks its own serial against the configuration.

**Test.** `admin.TestARevokedAdminCommandsNothingThroughTheBucket`.

**Cost.** None. Whoever has the bucket's keys can still do anything, so this guards only against mistakes.

**The same elsewhere.** A node that waited to join kept the revocations of its start, and took commands for weeks. It now follows each epoch's (`admin.TestANodeThatWaitsRefusesWhatIsRevokedMeanwhile`).
A salvage of a tree without its configuration checked nothing, and now checks the copy in the watermarks (`fsck.TestDrainsAndRevocationsBindAfterTheConfigurationIsLost`).
