# A salvage took reused positions for kept writes

**Found by** the simulator of disasters, in seed 9,000,015.

**How it showed.** An owner was cut off with records that only it had. Its successor gave the same positions to other changes, and then both of the successor's disks were lost. After the salvage, a client published by rename a file that lacked its last write.

**Cause.** The salvage kept the old owner's records, and noted as lost only the positions after them. The client's write had a position among them. The time that the salvage gave did allow for this.
Any takeover that is lost without a trace can do the same, but until there were dormant successors that needed both losses within about a second of it.

**Fix.** The positions that are noted as lost begin after the last record that is certain. A rename that relies on a later one gets EIO, even if the file happens to be whole.

**Test.** `disaster.ARenameDoesNotRelyOnAReusedPosition` runs that seed.

**Left open.** This is reasoned, and has not been seen. The uncertain records are still kept, since they may be all that is left of acknowledged writes. If one of them makes a file, a client that outlives the salvage may know its number as another file's.
