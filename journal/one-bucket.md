# Proving that nodes share one bucket

## The problem
A restore drill started three nodes on a live copy of the bucket. The copy's configuration gave them the real nodes'
addresses, and the credential was the same. They asked a real node to write their join, were given shards, and flushed
into the copy. After they had drained, 20 of 20 new frames were gone. `status` said healthy while the root gave EIO.

## Options
Only the last was built.

- **Compare the bucket's address.** One store has many: an endpoint for each zone, a proxy, an alias. And in a drill's own
  network, two stores have the same.
- **An id in the bucket.** The copy has it too.
- **The joiner reads back the epoch that let it in.** That catches a copy made once, but too late, and a copy that is kept
  in sync passes. Whoever is in doubt must be the one who writes.
- **Every joiner writes its own epoch.** It proves the same, but 54 joiners then race for one object.
- **A token.** The joiner stores an object named by its boot id, and the node that it calls reads it at once.

## Why it is in the greeting
The first plan checked only the join. But a drill that starts behind a firewall reaches nobody, so it writes its own join
into the copy, declares the real nodes down and takes over their shards. When the firewall opens, its seals and its later
epochs would reach them. A real node can also dial an address that a drill has since taken. So both ends of every
connection between nodes name their boots, and judge each other's.

A boot that the configuration names needs no token, since it got there by its own PUT or through a node that had found its
token. The bucket is therefore asked only about joiners, and an outage of it breaks no link. The price is that a node
without the bucket cannot accept a restarted peer until a third tells it of the epoch.

A join costs a PUT, a GET and a DELETE more. In the simulator, at 50 to 200 ms a request, 60 first joins at once took 1.0 to
1.6 s, against 0.7 s. The token's delay made their first reading of the configuration older, and they raced with 66 to 68
conditional PUTs in place of 50. Reading once more when no node is listed brought that to 22 to 27.

## Commands and clients
`shoal stop --bucket COPY` stopped the real cluster, whose addresses it took from the copy. A command now leaves a token
for any node that only the bucket has named. One that the operator names with `--addr` needs none. If the token cannot be
stored or read, the command still looks, since `status` must work while nodes have no bucket, but it makes its changes in
the bucket itself.

A client has no bucket. Each start after a clean stop draws a new cache id, so two copies of a stopped bucket get different
ones. The configuration keeps the last 256 with the epochs at which they ended, and a node gives its routing table only to
a client whose own table is on that line. A drill at a later epoch can then no longer draw a mount away.

## Health
A node counts as unhealthy for a minute after it has answered that stored data has no good copy. Watching the answers
covers runs, packs and whatever is added later. Watching the bucket's 404s was the alternative, but a pack that has just been
compacted gives one too. Owners serve before they have read any run, so `status` also lists the root itself.

## What stays
- Two buckets that copy each other's writes faster than a message travels between nodes pass. They do not make one
  conditional PUT, and are not supported.
- A mount cannot tell its cluster from a clone of both the bucket and all the journal disks, or from a salvaged copy if no
  epoch has passed since the copy was made. Either must also answer at one of the mount's addresses.
