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
`go test ./internal/lab/fakes3 -bench Pack`, one run on a busy, shared 32-core machine, one request at a time: 0.9 GB/s for
synced PUTs of 32 MiB, and 1.06 GB/s for GETs of 4 MiB. Client and store together used 1.35 cores, 55% of it in system calls.

## The client against the SDK's source and Amazon's reference
Each mismatch has a test against a mock. None of this has met Amazon S3.

| The client assumed | In fact | Now |
| --- | --- | --- |
| A body moves at about 1 MiB/s or is stuck | Eight packs at once on a link under 6 MB/s would all be cut short, on every try. Sixty nodes behind 1 Gbit/s have 2 MB/s each | A request that was still moving in the second half of its time gets twice as long. Doubling after every timeout would have slowed the recovery from an outage |
| The SDK gives a batch delete its checksum | It sends a CRC-32. The reference asks for Content-MD5, and several stores insist | Content-MD5 alone |
| Refused keys are a 403 | An expired or bad token is a 400 | Both count |
| Throttling is a 503 or 429 | The SDK also lists codes that come with a 400, such as the key service's | Its list is used |
| The region can be defaulted after the settings are loaded | The client that fetches a role's keys is made during the loading | The default is given to the loader |
| `--endpoint` is only the store's | The loader's endpoint is every service's, so a role's token went to the store | It is given to the S3 client alone |
| Listings are sorted | Not in a directory bucket, which is also in one zone | Such a bucket is refused |

Two wrong guesses from reading, whose tests passed on the old code: that `AWS_ENDPOINT_URL_S3` overrode `--endpoint`, and
that a role's keys were renewed only once they had expired.

These held: the SDK's retry tokens are unused with retries off; it still corrects a skewed clock from one call to the next;
a 409 and a 404 under `If-Match` are settled by reading back; a range past the end is a 416 or a short 206; a page may be
empty and not the last; a batch delete reports each key's failure under a 200. A connection that the store closed while idle
fails one request, which the caller repeats.

The conformance test was then run once against SeaweedFS 4.18, with signed requests. Five of its six parts passed, batch
deletes among them, and so did `shoal format`. The ten rounds of 16 racing PUTs did not finish: that server made the
losers wait for a lock of its own, some for over 30 s.

## Quotes in `If-Match`, and the encryption header

A tester, a model, found that `format` failed on Ceph RGW 16.2.15, which compares `If-Match` with an ETag that has no quotes. The client now leaves the quotes out for every store.
The standard wants them, but other S3 servers' authors report that Amazon takes both forms. That was not tried here. Trying one form and then the other was passed over, since a 412 is also the ordinary answer to a lost race.
A store that insists on quotes fails the test in `format`. RGW 16.2.15, MinIO 2025-01-20 with versions and SeaweedFS 4.18 then each kept 150 of 150 files through a kill, a stop and a start.

Many firms' policies refuse a PUT that does not ask for encryption. `--sse` and `--sse-key` send that header with every PUT, and a refusal names them. They were tried only against a front that demands the header, and not against a key service.
