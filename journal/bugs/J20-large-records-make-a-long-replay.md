# Large records made a failover replay gigabytes

**Found by** the tester of the core, a model, by reading.

**How it showed.** A job changed a small attribute 5,000 times, on a file with 240 KB of others, and the owner was killed. The takeover read 1.2 GB of headers. That took about a second from journals in memory, and the failover 4.0 s. A disk of 200 MB/s would need 6 s for it.

**Cause.** A checkpoint was due after 20,000 records, whatever their size. The overlay, which also calls for one, stays small when one key is overwritten.

**Fix.** A checkpoint is also due after 64 MiB of headers.

**Test.** A case of `flushpolicy.TestDecide`.

**Cost.** More checkpoints under such a load, and none under any other: 20,000 usual records are 10 MB.
