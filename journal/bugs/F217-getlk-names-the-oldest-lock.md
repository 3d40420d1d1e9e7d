# F217: `F_GETLK` names the oldest lock in the way, and not the lowest

**Found by** a tester, a model, with LTP's fcntl11 and fcntl21.

**How it showed.** A process locked the bytes 30, 20 and 10. A walk along the file found only 30.

**Cause.** The owner went through the locks in the order in which they were taken. Linux keeps each holder's in the order of their starts.

**Fix.** It names the lowest.

**Test.** `mount.TestWhatProgramsInferHoldsOnAMount`.
