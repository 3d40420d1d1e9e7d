# V228: a paused zone stalls a Go program that has hundreds of clients

**Found by** a tester, a model. **It is open, and no fix has been tried.**

**How it showed.** One process had 400 clients on two processors. A zone was paused for 18 s soon after they had started, and dozens of reads took 10 to 15 s, connecting to sound nodes. With `GOMAXPROCS=200` the longest took 4.2 s. Mounts did not show it.

**Cause.** A process's handshakes take turns, eight or more at once. A paused node's kernel still accepts, so each dial to it holds a turn for 250 ms, and dials to sound nodes queue behind those.

**Fix.** None yet. One address could be held to a turn or two while its last handshake was overdue.

**Cost.** None.

**Tests.** None yet.
