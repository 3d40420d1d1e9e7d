# Resizing under 4,000 clients

## The questions

One machine has no room for 4,000 clients beside 60 nodes: with 800 the load fills its own cores, and a stall cannot be told from a busy machine. A tester, a model, found on 95 machines that 0.6.0 stalled calls for 41 s in a growth
([V201](bugs/V201-joining-nodes-fetch-every-small-file.md)) and for 10 s in a shrink by signal ([V202](bugs/V202-a-shrink-by-signal-stalls-calls.md)). Both have had fixes since, which were tried only in small.

1. With 4,000 clients on millions of files, how long is the longest call in a growth from 6 to 60 nodes, in a shrink by signal and in one by command? What does it wait for?
2. Is a sound node declared down? What happens when small nodes carry the clients' heartbeats ([V208](bugs/V208-nine-nodes-carry-all-heartbeats.md))?
3. Do a shrink's stages and waves, and a growth's waves, gain anything by themselves?
4. Do full journals drain under readers at half of their rate without readers ([V207](bugs/V207-readers-stop-the-flush-of-full-journals.md))?
5. On the same machines, what does a resize cost whole render tasks, beside 9fe1c195, and where does their time go?

The smallest layout that answers the first four is the tester's: a machine for each node, so that a node can be paused or lose power alone, and 24 machines of load. The fifth needs more machines of load, which are borrowed only for it.

## Waves and stages
