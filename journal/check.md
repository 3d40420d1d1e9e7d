# How `shoal check` judges a history

**The problem.** Linearizability checking is exponential at worst, and a file system has calls that are several steps
inside the kernel. The check has to reach a verdict on a few hundred thousand calls, raise no false alarm, and still see
a stale cache. The same code has to run under virtual time.

## Keeping the search small
- **One partition for each file, log or pair of directories.** A rename is checked across both of its directories. One
  model of the whole tree would also order unrelated files, which no promise does. Reasoned, not built.
- **An object retires after 5,000 operations.** Porcupine keeps a bit for each operation in each state that it has
  visited, so its memory grows with the square. The price is that a descriptor lives for about 20 s.
- **Appends take their order from the readers.** Records never move, so what readers saw fixes the order, and the state
  is a count. Letting the search try each order of concurrent appends was passed over on reasoning.
- **A search is bounded by steps, not by time.** A timeout never fires in a synctest bubble while the search runs, and
  gives different verdicts on different machines. A search that runs out fails the check.
- **Order comes from a counter.** Under virtual time many calls share an instant, and would all count as concurrent.

## Making caches matter
A key that keeps changing gets no lease, so a load of constant writes checks only the owner. Each object has 3 s spells,
a third of them busy and the rest sparse, and every reader is woken to read what a change has just touched. With
revocation left out, all three models fail within 12 s of virtual time.

## One call, one operation
Package `os` follows a short read with another, and lists a directory until it gets nothing. Either could join two
versions with no fault in the file system, so the view of a mount makes single system calls.

A wrong guess: keeping each file under one contended name was meant to stop the kernel from answering a rename by itself,
as it does when both names give one inode. It still did, when another client moved the file between the two look-ups, and
two mounts both won the same rename. That was a fault of the mount, and the model was left as it was.

## Stalls
A call may wait for 10 s. Where faults rule service out (two zones down, the bucket out, the caller's own mount paused),
the scenario records an excuse, and the longest part of a call outside all excuses counts. So the 10 s start again when
the fault ends. Answers are judged the same with or without an excuse.

## A woken owner
Clients leave a paused owner within seconds and never hear its late replies, so load alone cannot show that it refuses
them. The scenario puts raw requests into its sockets 300 ms before it wakes, and fails if none is answered.
