# A salvage said that it kept all from before 1754

**Found by** a tester of the operator's tools, a model.

**How it showed.** A credential was revoked in a new tree, and every journal was lost before the planner had stored watermarks. The salvage gave that year where it should have said that it had no time. By reading, the false mark also hid the warnings for a shard that has lost its checkpoints.

**Cause.** A copy of the lists passes the zero time, whose count of nanoseconds is negative. That became a mark at position 0.

**Fix.** A mark needs a time after 1970.

**Test.** `watermark.TestACopyOfTheListsAddsNoMark`.

**Cost.** None.
