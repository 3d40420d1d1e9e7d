# Who a client is

## The problem
A client drew its id at random, and named it in its requests. A read-only credential could read another client's id from a lock, and
then give that lock up, or fill a slot so that the other's next write was acknowledged and never made.

## Options
| option | why not |
| --- | --- |
| the credential's serial is the id | A farm shares one credential. |
| a node remembers which connection first used an id | It must survive restarts and handoffs, and a mount's successor would be refused as a twin. |
| nodes sign ids | A call before the first request, and a key to share. |
| **the id is a hash of the serial and a secret from the greeting** | Chosen. It needs no state and no message. A successor that has the secret is the same client. |

Ids stay 64 bits, since they are in stored locks and answers. To take a given one needs about 2^63 hashes, and fewer in proportion if any of many known ids will do.

The check is in `wire`, and goes by type: no field of type `ident.Client`, anywhere in a request, may name anyone but the sender. A check in each handler
would have missed the write leases and the watches on locks, which were added in the same days. Nodes are exempt, since they relay heartbeats.

The first six digits of the id end the client's name, which tells two clones of one image apart in `top`.

## What else was taken on trust
`base/wire/methods_test.go` states it for each method, and fails for one that it does not list. Going through them found two more faults.

- A write through an open file skips the check of permissions, since the mode may have changed. A squashed credential was checked only if it named
  root, so it could name user 1000 and write root's files. To check every squashed write would break a file that is made read-only while it is open, and would need the caller's
  groups. Such a credential may name any other user anyway, so the owner refuses just what no user but root could write.
- A change could have two operations. It was routed by one and carried out by the other, on a shard that did not have the inode.

Reads are still checked only on the client's machine.

## Open ports

`--metrics-listen` and `--debug-listen` ask for no credential, so that an ordinary monitor or profiler can use them. That is why a process opens neither unless it is told to.
They are two flags so that a site can open the first alone: a profile costs processor time, and shows the process's stacks. No other design was tried.

## Details as of 0.6.0

`revoke` counts a node that runs and does not answer as using the credential, unless the file that is named is no node's. `issue` never replaces a file, and refuses one that is noted as revoked beside the authority. `evict --undo` fails for one client of an evicted host.
