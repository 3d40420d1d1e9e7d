# One dead node behind a DNS name stopped every new mount

**Found by** the tester of the clients, a model.

**How it showed.** A name had six addresses in a fixed order. With the first node hung, or the first two dropping packets, 4 of 4 mounts failed after 30 s, though the cluster served.

**Cause.** The name was one seed, and Go's dialer tries its addresses in order. A hung node accepts the connection, so no other was tried.

**Fix.** The router resolves a seed when it comes to it, and asks each address as a source of its own, shuffled and hedged. The operator's commands add the addresses to their seeds.

**Test.** `route.TestOneNodeBehindANameIsEnough`.

**Cost.** One more look-up in DNS when a seed is used.

**Passed over.** Shuffling inside the dialer is three lines, but each draw of a hung node costs 3 s, and it only makes failure unlikely.
