# The S3 client and its stand-in

## Problem
The stand-in shares a machine with the benchmark, so what it costs is charged to Shoal. It must also sync, apply
conditions atomically, and fail on demand in the ways that S3 does.

## Options
| Option | Verdict |
| --- | --- |
| `gofakes3` with its file back end | It never syncs, and holds one lock for a whole upload |
| `gofakes3` with a back end of ours | Its HTTP layer computes the MD5 of every upload, and lost replies, cut bodies and throttling would need a second layer around it. Read, not timed |
| Four operations on `net/http` | Chosen. An object is one file, sent by `sendfile`. The ETag is an XXH3 of the content, so equal bytes have equal ETags, as on S3. Locks are striped by key |

Over plain HTTP the SDK would compute the SHA-256 of each 32 MiB pack for its signature. The client sends an unsigned
payload with a signed CRC-32C header instead, which the store verifies. That catches damage. Against tampering, a real
store is reached by HTTPS.

A request takes effect at a random moment of its latency, even if its client has gone, so writes that land after their
timeout need no setting of their own. The stand-in never answers 409; the client's handling of it is tested against a mock.

## Measured
`go test ./internal/standin -bench Pack`, one run on a busy, shared 32-core machine, one request at a time: 0.9 GB/s for
synced PUTs of 32 MiB, and 1.06 GB/s for GETs of 4 MiB. Client and store together used 1.35 cores, 55% of it in system calls.
