# O81: a mount with a mistyped zone said nothing

**Found by** a tester of the caches, a model.

**How it showed.** `shoal mount --zone A` worked on a cluster whose zones are `a`, `b` and `c`, and logged no warning. Such a mount reads from any zone, so most of its bytes are charged for.

**Fix.** A client warns when no node runs in its zone, once at its start and once each time that the zone goes away.

**Passed over.** Refusing to mount, as a node refuses to join. A client cannot tell a wrong name from a zone that is down, and must work then.

**Test.** `fsclient.TestAClientSaysOnceThatItsZoneHasNoNode`.
