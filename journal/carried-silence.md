# A dead worker's silence outlasts its shard's owner

## The problem
A lock passes on once its holder has been silent for 10 s. Each new owner counted those afresh. When four workers and a zone vanished together, their locks took 13.1 s, and 21 s if the zone followed 8 s later.
Handoffs count too: after a zone's loss every shard whose owner lives is handed to that owner again, to replace a replica.

## Options
A client trusts its locks for 9.6 s from each renewal that an owner has confirmed. So a new owner needs a time after which no earlier one confirmed any.

| design | verdict |
| --- | --- |
| Count from when any surviving node last heard the client | Unsafe. A client that reaches only the old owner goes on trusting its lock. |
| Log a record once a client is overdue | Safe, but a worker that dies with its owner was never overdue, so its locks still take 13 s. |
| Count from the old owner's last heartbeat | Safe if a renewal waits for a heartbeat. It gives 10 s from the owner's death, and not from the worker's. |
| **Two zones remember each renewal before it is confirmed** | Chosen. |

Renewals ride on the appends and heartbeats that are sent anyway, with their ages, and replicas keep them in memory. Seals return them, and any two replicas include one that has each.
A handoff passes the owner's own table on. A request for a lock travels with its own record, so it waits no longer. A periodic renewal waits for the next heartbeat, up to 0.3 s.

The silence is counted afresh, as before, if a replica has restarted, if the takeover ends over 1 s after the old lease, or if the new owner's node has lately heard the client. The last two keep an outage of the servers from costing a living worker its locks.

## What it gave
With a zone at once, the locks passed on after 9.4 s, as they do when no node fails. With the zone 8 s later they took 14.0 s.

## What is left
A lock is broken together with its holder's write lease, whose 3 s a new owner still counts afresh. So a failover in the last seconds of the silence adds up to 6 s.
