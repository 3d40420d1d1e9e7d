# Replacing a mount's credential

## The problem
A tester, a model, played a studio and found that a credential which expires, or has leaked, meant unmounting every worker. Nothing warned of an expiry either.

The obstacle is that [a client's id](client-identity.md) is a hash of its credential's serial and its secret. Locks, write leases and the receipts of changes in flight all hang on that id.

## Keeping the id
| option | verdict |
| --- | --- |
| Become a new client, and take the locks again | No. A rival could come in between, and a change in flight would be made twice. With the first serial left out, the test under load gives EIO. |
| Issue the new credential with the old serial | No. The old one could then never be revoked. |
| Name the predecessor in the new certificate | No. A farm's workers have many predecessors, and the operator would have to know them. |
| Leave the serial out of every id | No. It would change the ids of running mounts in an upgrade. |
| **The client names its first serial in its greeting** | Chosen. It needs no state on a node. |

The serial never guarded the id: the secret of 128 bits does, and rights always come from the certificate that was shown. What is lost is small. Somebody who has read a mount's secret from its memory can now be that client with any valid credential, within that credential's rights.
A node of 0.5.0 would compute another id, so this waits for level 6.

## Switching
Swapping the certificate in a living client was considered, and not built. It needs a new way to close every connection under calls in flight. A [planned restart](keeper.md) does that already, and is tested hard.
So the serving process tries the new credential on the cluster, writes it into the shared identity, and asks for a restart. If that is refused, it writes the old one back. The keeper knows nothing of it, so one of 0.5.0 will do.
The price is that of any remount: the client's memory cache starts empty.

- The trial asks every steady node. At first it went by the one that answered soonest, but a revocation is acknowledged before all nodes have heard of it.
- The credential travels in an ioctl, and not as a path, since the mount may have another user or another view of the folders.
- Any user can make a FUSE mount that calls itself Shoal's. So with no folder named, the key goes only to the caller's own mounts.
- A program of 0.5.0 would pass its trial, which uses a fresh id, and then take over as a stranger. So a replacement is stored in a new field and the old field is emptied, which makes that program refuse.
- A mount whose credential has already ended cannot be rescued in general. The kernel asks for a folder's attributes before it opens it for the ioctl, and the nodes refuse those.

## The warning
`shoal credential list` knows what was issued, but not what is in use, and only on one machine. So each node counts the connected holders of each credential that has an end, and reports the eight soonest. `status` names those within 14 days, until their last holder has gone.
A ninth shows once an earlier one has been dealt with.
