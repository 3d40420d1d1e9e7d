# V208: nine nodes carry all heartbeats, and overload feeds on itself

**Open.** Found by a tester on 95 machines, a model. No fix has been tried, and it has no marked test yet.

**How it shows.** With 4,056 clients those were nodes of two cores. They stayed full for four minutes, clients sent five times as much, and calls took 47 s. A crowd that began at once got three sound nodes declared down. Each was seen once.

**Cause.** `route.ContactsFor` picks three nodes in each zone by a hash, whatever their load.

**A fix to try.** Spread the contacts by load, have a client that meets a slow node send less, and keep nodes' heartbeats out of clients' queues.
