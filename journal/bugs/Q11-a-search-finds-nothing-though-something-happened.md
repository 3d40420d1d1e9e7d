# Q11: a search of the audit log finds nothing, though something happened

**Found by** three testers, all models. A fourth model found the last cause by reading.

**How it showed.** Each search exited with 0, and showed too little.

**Cause.** There were five, beside the prefix of a mount, which belongs to D1.

- A node kept its waiting commands in a set, so a repeat within a second was dropped.
- Only a regular file remembered its folder, so a `chown` of a link or a FIFO had no path.
- A search passed over an exchange whose second name was above the wanted path.
- `--until DAY` meant the day's first instant, and nothing compared the two ends.
- `--op remove` passed over a file that a rename had destroyed.

**Fix.** Each is mended where it arose. A search that finds nothing now says from when it looked, and whether the log was turned on or off since.

**Cost.** A few bytes in each new link or FIFO. Older ones still have no folder, and are counted in the search's note. `--op remove` now shows every publication by rename that replaced a file.

**Test.** `auditsearch.TestASearchMissesNothingThatWasLogged`, and `cli.TestScripts/audit`.
