# V212: a crash beside one slower link stalls writes

**Open.** Found by a tester of the design, a model. No fix has been tried, and it has no marked test yet.

**How it shows.** With one link at a third of the others' 10 MB/s, writes waited up to 16.5 s after a crash, in one run of two. Release 0.5.0 had 14.9 s.

**Cause.** It is not traced. It probably widens J17.

**A fix to try.** Trace it first.
