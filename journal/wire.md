# The wire

A small write is two nested calls (client to owner, owner to replicas), and a node holds thousands of mostly idle
connections. So the transport is judged by goroutine wake-ups for each call, and by memory for each connection.

Numbers are from `go test ./internal/base/wire -bench . -cpu 8` on a shared 32-core AMD EPYC virtual machine, with both ends
in one process over loopback TCP and TLS. The machine was noisy: trust only differences that hold across all three runs.

## Messages are msgp structs, not protobuf
With protobuf every identifier is a bare `uint64`, so either epochs, positions and inode numbers lose their distinct
types, or each message needs a twin and a conversion layer. msgp generates its code from our own structs. Fields are
positional and only ever appended.

| encode, check and decode | bytes | time | allocations |
| --- | --- | --- | --- |
| `fsop.Change` (a write) | 59 | 335 ns | 2 |
| `fsop.LookupReply` (two chunks, two keys) | 223 | 1,100 ns | 4 |

An earlier trial took 310 ns for 96 bytes with vtprotobuf; these two messages were not built in protobuf. Either is
small beside the 17 to 70 µs of CPU that a call takes.

The check is a walk before decoding. Generated decoders allocate whatever count an array announces, and recurse into
unknown fields, so the walk proves that every announced element is present and that nesting is at most 32 deep. A
one-byte element may still decode to a whole struct, so the walk also counts them, and a request is charged to its budget
as if each were the widest struct that its type can hold. A fixed ratio to the encoded size would have refused honest
messages or allowed tens of megabytes.

## Who writes
The sender encrypts and writes its own frame, with a write that cannot block. Only what the socket does not take goes
to a goroutine, which is also how a caller's context is honoured when the socket is full. Frames that come while
somebody is writing join the next batch. Yielding once before the write makes batches larger.

Microseconds for each call with 100 bytes of payload, as median (worst) of three alternating runs:

| | one caller, latency | 64 callers on 4 connections, CPU | 256 callers on 256 connections, CPU |
| --- | --- | --- | --- |
| a goroutine does every write | 65 (75) | 24 (24) | 31 (36) |
| the sender writes, never yields | 49 (64) | 24 (31) | 28 (35) |
| the sender writes, always yields | 54 (80) | 17 (24) | 29 (49) |
| **the sender writes, and yields if frames lately arrived together** | 52 (56) | 17 (18) | 28 (31) |

Yielding clearly pays on a busy connection. Its cost to a lone caller is within the noise here, so making it conditional
rests on reasoning: a yield wakes another thread for nothing. A connection wrapper that hides the descriptor gets the
first row, unless it implements `TryWriter`.

A call to the node's own server takes 3 µs. It still copies its messages and runs on another goroutine, so that no
caller comes to depend on being local.

## Who runs a handler
Most handlers get a pooled goroutine. Those of `Prompt` methods (look-ups, changes, appends, heartbeats) run on the
goroutine that read the request, and replies to requests that came together leave in one system call.

Such a handler may still have to wait, for a cold run or a held key. Whoever waits first asks its context for `Done`, so
that call starts a new reader, and the handler keeps the old one. Running it once without waiting and again on a pooled
goroutine would need every handler to be safe to repeat. A wait that ignores the context must call `WillWait`.

`HandleLater` and `Start` let a call be answered, or made, with no goroutine waiting. A started call's timeout rides on
the connection's watch, because adding a timer can wake a thread. [The write path](write-path.md#fewer-hand-offs) uses both.

`shoal bench metadata --clients 8 --files 3000 --duration 2s`, six nodes on a quiet machine, three alternated runs, with
the write path's changes included: 180,000 operations a second (170,000 at worst) became 208,000 (188,000), and the p99
of 7.9 ms became 6.3. Building the answer to a look-up is a tenth of the nodes' CPU in that load. Sockets and the
scheduler are over two fifths.

## Under TLS
TLS writes one record of 16 KiB at a time and reads little more. A layer beneath it collects up to 256 KiB for one
system call, and reads as much when a large frame is arriving. Its buffers are pooled, and held only while bytes pass.
It also means that TLS never waits while holding its write lock, which `testing/synctest` could not see through.

One stream moves 1 MiB in 0.7 ms, for 1.1 ms of CPU at both ends together. `CallInto` saves the megabyte of garbage
and no measurable time. It copies through a scratch buffer, since a read aimed at the caller's buffer could not be
called off.

Both ends of an idle connection together take 18 KB of heap and 5 to 7 KB of stack. After a large frame the receiving
end keeps 40 KB more, in `crypto/tls`'s input buffer. Feeding TLS whole records should halve that; it was not tried.

## Bounds (reasoned, not measured)
To stop reading when too many calls are running would also hold back the cancellations and confirmations that end them.
So a call over budget is answered with `Busy` before anything is allocated for it. Budgets are per method, so blocked
writes and long polls starve nothing else, and nodes have theirs apart from clients. The server stops reading only
while 8 MiB of replies are queued for that peer, which depends on no call, and drops a peer that takes no batch for
10 s. Replies of calls that are already running can exceed those 8 MiB.

## Dead peers
While calls are open, a caller pings after 1 s of silence and gives up after 3 s. It counts ticks rather than time, so
a process that was paused does not blame its peers. The receiver of a long upload volunteers pongs, because the
sender's ping is stuck behind its own data.

The first version stopped watching once no call was open and the peer had been heard in the last tick. A test showed
that a call which gave up within that tick left a dead connection unnoticed. Watching on after every such call then
sent needless pings on healthy connections; now a late reply ends the watch too.

Any bytes used to end a silence, but replies to earlier calls come even when nothing reaches the peer any more. Now only a pong does. To ignore the rest
would give up a thin link whose pong is behind megabytes of replies, so a tick in which they come is neither counted nor starts the count again.

## Trust
Certificates never expire and no clock is consulted: a jump of the wall clock must not split a cluster. Credentials
end by revocation, which nodes check both of their callers and of the nodes that they call. Clients learn of revoked nodes
from the routing table.
Certificates are checked just after the TLS handshake and before any frame, rather than inside it,
because a TLS alert cannot say why it refuses. That costs one more round trip for each connection.
