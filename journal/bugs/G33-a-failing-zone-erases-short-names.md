# G33: a failing zone erased the addresses of short names

**Found by** a tester of [G7](G7-one-silent-name-server.md)'s fix, a model.

**How it showed.** Nodes advertised short names, which a search domain completed. Its zone failed, the mount's serving process crashed, and calls hung.

**Cause.** The resolver went on to the bare name, and reported that one's "no such host". `hosts.Book` then dropped the addresses that it had.

**Fix.** An answer is given up only for a newer one.

**Passed over.** Go's `StrictErrors` ends a look-up at the first failing suffix. It would let one broken search domain, or a server that fails only for IPv6, stop names that resolve today.

**Test.** `hosts.TestNoSuchHostFailsOnlyANameThatHasHadNoAnswer`, seen to fail without the fix. The last line of `TestANameIsFollowedAndOutlivesItsServers` had demanded the fault, and now demands the kept address.

**Cost.** A process goes on dialling the last address of a name that has really been deleted, as it would a node that advertises an address.
