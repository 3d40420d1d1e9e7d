# Controlling a local cluster's processes

## Problem
`shoal dev up --detach` exits and leaves up to 60 nodes running. Later commands, several at once, must find them, signal
them, cut their traffic and add up their processor time, without root. The cut shares the data path with the benchmark.

## Options
Only the chosen column was built. The others were ruled out by reasoning, not by measurement.

| Need | Chosen | Passed over, and why |
| --- | --- | --- |
| Is it running, and as which process? | It holds a POSIX lock on its tether file. `F_GETLK` gives the id, and signals go through a pidfd | Process ids in a file: they are reused, a zombie looks alive where nothing reaps it, and a command killed between starting and recording leaves an orphan. A supervisor: one more process that can crash |
| Cutting traffic | A wrapper on each connection tests one word of the tether file, which both sides map | Firewall rules and network namespaces need root. A proxy doubles the copies and system calls. A request or a signal is not acted on by a paused process, so `pause`, `cut`, `resume` would leak traffic |
| Processor time of exited processes | Each process adds its own to the tether file ten times a second | Only the parent gets `rusage`, and it has gone. Cgroups need root or systemd |
| Ports | The process binds its last port, else a random one below the ephemeral range | With port 0, an outgoing connection may take a killed node's port. If the parent probes and the child binds, there is a race |
| Which nodes belong? | Those with a folder | A list in the state file is one more thing to keep in step with crashes and `destroy` |

A cut imitates what TCP does when packets are dropped: writes fill a buffer, nothing arrives (not even a close), and all
of it is delivered late after the heal. Discarding the bytes would break the TLS stream, and would never produce the late
messages that fencing exists for. A kill during a cut is not hidden: the kernel resets the connections.

`scale` keeps nothing between its rounds. It deletes a node's folder only when the bucket's configuration, read after the
node was seen dead, no longer names it, since a node's own view may be an epoch behind.

## Measured
One run on a busy, shared 32-core machine, with the default bucket latency and a nearly empty tree: `up` took 3.9 s,
6 to 60 nodes 6.3 s, 60 to 6 nodes 2.9 s, and `down` 5 s. Sixty idle nodes, two mounts and the store held 2.3 GiB.
The cache and journal sizes under load are arithmetic, not measurement: a journal takes disk only as it fills, up to 2 GiB a
node. At first that was 512 MiB, and a million small files then took 24,276 PUTs, against 9,412 now.

## A wrong guess
A test expected a file in the place of a cache folder to stop a node from starting. The node rightly carries on without
its disk cache, so the test now damages a credential.

## Details as of 0.6.0

A simulated link takes four more descriptors for each connection. A mount raises `GOMAXPROCS` to at least 12, since its idle threads count against that. The stand-in counts each deleted key as a PUT. Under `shoal dev spread` each prefix lives on one store, and a listing asks them all.
