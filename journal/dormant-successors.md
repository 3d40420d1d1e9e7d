# Failover without the bucket: a model

**This is not built.** A takeover needs an epoch, which is a conditional PUT, so a node that fails in an outage of the bucket stalls its shards until the outage ends.

## The design
Each segment is declared with a dormant successor, which has the next epoch, the same replicas, and an owner in another zone. That owner may begin an ordinary takeover at any time, without a new configuration.

## The model
It has one shard on three replicas, with a serving segment, one later takeover or handoff, and a dormant successor of each. Any step may be put off for ever, and a replica may never hear that a segment is closed.
It demands that the newest segment to have started, and a clean stop, have every acknowledged write. With one write and one restart of a replica, that held in all 75.7 million states. A search with two writes did not finish.

Each of these rules was left out in turn, and the model then lost an acknowledged write.

| rule | without it |
| --- | --- |
| A handoff seals the dormant segment first. | The dormant owner has taken a write. The idle old owner stops in good order all the same, and its successor goes on without that write. |
| The handoff fails if any of those seals shows a start record. | The same happens, with the seals coming after the write. |
| A clean stop does both too. | The configuration keeps only the old owner's checkpoint, and the dormant owner then wakes and takes a write. |
| A dormant owner seals every unclosed segment, and not only its own predecessor. | That predecessor never started, and the owner before it goes on committing. |
| A restart seals a dormant segment, as it does any other. | A replica forgets its seal, and helps the dormant owner to start after a stop. |

The rule for a clean stop was missing from the design. The last rule means that a node's restart uses up its place in every dormant segment, so a second failure in one outage still waits.

## What it leaves out
It has no leases, early reads, void segments, lost or old disks, or changes of replicas. Nor does it cover what is most of the work:

- Clients and peers must find an owner that no configuration names as serving.
- The successor needs the shard's runs on its own disk, since it cannot read them from the bucket.
- Epochs must come in pairs, since objects are named and swept by epoch.
