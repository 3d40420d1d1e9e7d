# I14: on an overlay, `--list` missed a file's other names

**Found by** a tester, a model.

**How it showed.** Six shots kept an old texture, and shares split hard links.

**Cause.** The search went by the numbers in listings, which there differ from those of `stat`.

**Fix.** If the search lacks names and has not come across all those that it knows, it starts again and describes every file.

**Tests.** `transfer.TestOtherNamesAreFoundOrTheSearchIsReported`.

**Cost.** On such a source the search takes a second listing, and a `stat` of every file.
