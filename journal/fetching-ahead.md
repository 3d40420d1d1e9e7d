# Fetching a tree ahead

## The problem

A tester, a model, put a mount 70 ms from its cluster. A first Python import took 57 s, and a USD stage of 300 assets 29 s. `shoal dev up --office` showed the same on larger inputs.
The link was idle nearly all the time. Each folder cost three round trips in a row (its attributes, the lease on its owners, its listing), each small file one, and each mapped file one more for the lease on its pages.

## The design

The *scout* (`fsclient/scout.go`) hears of misses, and of the first use of what it has fetched. A *sweep* goes through the tree below one folder after one kind of thing: listings, inodes, the bytes of files with one extension, or the leases that mappings of such files need.
Everything is fetched under ordinary leases, and lands in the ordinary caches. So no promise depends on the scout.

A sweep spends credit, and one credit is one request, 32 inodes or 16 KiB. It earns only from evidence about its own folder.

| Evidence | A far client's sweep earns | A near client's |
| --- | --- | --- |
| A program wants the kind in one more branch of the folder. | one credit for each 250 µs of the round trip, from the second branch on | half a credit, from the third on |
| A program misses a file of the kind in the folder itself. | the same | nothing |
| A program enters the folder. | an eighth of that | nothing |
| A program uses what the sweep has fetched. | twice its cost | twice its cost |

A client is far if its *quickest* answer of the last 10 to 20 minutes took 10 ms. An average would take an overloaded cluster for a far one, and 4,000 workers would then add to the overload.
It takes 12 answers to decide that. A client whose first call is slow pings the node until it has those, or one quick one.

A far client also lists a folder in the round trip of its first `stat`, rounds a miss in a file out to 1 MiB, and fetches a shared library whole when it is loaded.

## What each step gained

All were taken through a mount at 70 ms and 100 MB/s, with no site cache, on three cores of a machine whose load was 100 to 270. The import is `scipy.stats`, `scipy.linalg` and `scipy.optimize` of conda-forge's SciPy 1.18, with Python itself in the tree, and not immutable. It takes 1.5 s from a local disk.
The stage has 300 assets, each with three folders and three files, of which USD maps one. `find` goes through 6,317 entries in 753 folders.

| Step | Import | Stage | `find` |
| --- | --- | --- | --- |
| Before | 86 s | 84 s | 161 s |
| Sweeps of listings, and the larger grain | 37 | 44 | 54 |
| The lease on a folder's owners comes with its listing. | 23 | 44 | 0.8 |
| Sweeps of files, and of the leases for mappings | 11.6 | 2.0 | |
| Libraries are fetched whole, and a new folder is searched for the kinds that are wanted above it. | 8.3 | 2.4 | |

The import pulls 263 MB over the link, against 112 MB before.

Beside the cluster, these are the round trips and requests of a client in virtual time, among 100 assets.

| Work | Before | After |
| --- | --- | --- |
| All assets, in the order of their names | 765 and 556 | 164 and 325 |
| All, shuffled | 756 and 547 | 534 and 464 |
| 30 at random | 238 and 169 | 234 and 182 |
| 10 at random | 89 and 60 | 89 and 63 |
| `find` | 611 and 602 | 233 and 414 |

So a job that picks a few siblings at random pays up to 8% more requests, and gains nothing. A whole credit for each sibling took the shuffled row to 473 round trips, but the row of 30 to 199 requests.

## Wrong guesses

- **One pool of credit for the client** was dropped on paper. Two packages in `site-packages` would have started a sweep of all of it, which every later miss would have fed.
- **Listings alone would make `find` fast.** It stayed at one round trip for each folder, since `opendir` takes a lease of its own.
- **The mount knows a file's name.** It keeps none for a small file, so the first sweeps of files never ran. The scout now finds the name in the listing.
- **A mapping needs the lease on the size.** The lease on the attributes does for that. It needs the one on the pages.
- **A near sweep can start at the first sibling.** It then spent its little credit behind the program, and took 775 round trips for assets in order. It now skips what has been entered.
- **A render worker would meet no siblings worth a sweep.** Its shots are siblings. In three short render nights the scout listed other shots, which cost about a quarter more revocations. A near client now starts no sweep among folders in one of which it has changed a name. With that, two more pairs of nights had 60.7 and 69.5 operations a second at the servers, against 60.3 and 70.9 without the scout, and no more revocations. They had three nodes, two mounts, small frames and 30 tasks or so each.

## What guesses cost others

A tester, a model, had a far workstation read two files, and then rewrote 150 others from the farm. That took 11 s at 70 ms, against 0.4 s with a workstation of 0.5.0. At 150 ms the idle workstation was also suspended.

An answer without a round trip needs its lease before the program asks. So no design makes a guess free for a writer that comes in between, and the aim is a cost that does not grow with the number of files.

| Option | Why not |
| --- | --- |
| Guess only at what has long been unchanged. | Old textures are republished too, and a tree that was just copied in would be slow. |
| Let unused guesses lapse. | It needs a timer, and an import uses some of its guesses many seconds later. Until then the writer pays in full. |
| The client drops its leases and says so. | A late message could end a lease that had been taken again. |
| The owner evicts the keys. | That takes them from every worker too. With only one holder taken out, a later change would wait for the latest recall and miss the earlier one. |
| **The first revoked guess gives back all.** | Chosen. The client asks to have its own leases revoked, and counts as their holder until it has confirmed (`lease/giveback.go`). |

The rewrite then took 1.1 s at 70 ms and 1.4 s at 150 ms, where 0.5.0 had 1.1 s on the same crowded cores, and nobody was suspended. The owner still notes that the client may have those files open.
The inodes that come with a listing count as guesses too, since one frame would otherwise lease all of its neighbours.

The same tester read 64 bytes of five libraries of 40 MiB, which pulled 211 MB. A library over 2 MiB is now fetched whole at its first page fault, or as it is opened if the one before it was mapped. A large file's header is rounded out to 64 KiB only. The five now pull under 1 MB.

## What stands in the way

A trace of the import shows about 45 waits, of 4.7 s in all. A quarter of that is the link's time for large libraries. The rest are first files of a kind in a folder, and libraries that other libraries name.
The aim was 8 s, and the best runs took 8.2 to 8.9. Half as many bytes on their way changed nothing, and half the credit took 9.2 s for 241 MB.
Only a record of an earlier start, or reading a library's list of what it needs, could foresee those.

A folder that is being written to loses its listing with each new name, and the scout lists a folder once a minute at most. So each new frame there costs a far reader one round trip.
A writer that meets a guess waits about four long round trips, until all are given back. A workstation that goes on browsing among the farm's work guesses again, and so costs that again.
One conflict also gives back the guesses of an unrelated import, which must take its leases again, though not its bytes. A library that is mapped and hardly used still comes whole.
