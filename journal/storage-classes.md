# Storage classes

## The problem
98% of a studio's bytes are cold, and all were stored at the price of hot ones. Everything here is from Amazon's published prices and
the stand-in. Nothing has been run against Amazon.

## Options
| | why not |
| --- | --- |
| Leave it to a lifecycle rule | Packs and runs share their prefixes, so a rule would move metadata too, and compaction would not know the class |
| Move cold packs ourselves | It needs each pack's last read, which no node knows, and a copy of each |
| `STANDARD_IA` or `GLACIER_IR` from the start | Most frames are deleted within days, and would be charged for 30 or 90. Each read has a fee |
| `INTELLIGENT_TIERING` from the start | Chosen. Reads are as quick and have no fee, and there is no minimum age. Watching a pack of 32 MiB costs 0.35% of its storage |

Other stores may refuse a class that they do not know, so with an endpoint the default is none. The others are there for an archive. Classes in
one zone, and those that need a restore, are refused.

With a minimum age, compaction leaves younger packs alone. The queue of sparse packs is in order of age within each tenth, so
it stops at the first young one, and never scans them all. A pack with nothing live is still deleted at once, which costs the same as keeping it.

## Keys
The SDK renews keys that state their end, but reads a file of keys once. Reading it on a timer was passed over: a refusal already says when, and
a refused request is repeated for 4 s.
