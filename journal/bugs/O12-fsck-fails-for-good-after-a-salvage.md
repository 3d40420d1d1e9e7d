# `fsck` failed for good after a salvage

**Found by** the review of the code, a model, from seed 804299 of the disasters.

**How it showed.** Once the listed files were removed, `fsck` reported a pack as "damaged where no file has its bytes".

**Cause.** A salvage stores a lost block with a wrong checksum on purpose, and the pack outlives the file.

**Fix.** That checksum is wrong in a known way, with its first byte inverted, and is now no fault of the pack. While a file uses the block, `fsck` still names the file.

**Test.** `fsck.TestFsckPassesOnceTheFilesThatASalvageListedAreRemoved`.

**Cost.** None.
