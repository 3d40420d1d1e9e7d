# F13: the Go client's `Close` succeeded although a salvage had lost the file's writes

**Found by** a tester, a model.

**How it showed.** In a `--when-read-only` folder, a `Close` within 3 s of the last write waited through a salvage. It then returned nil, and made the emptied file immutable.

**Cause.** The message that reports the close did not say from when its descriptor was, and its ESTALE was taken for success.

**Fix.** It goes as any other change through the descriptor does, so the owner refuses it after a salvage. That covers `WriteFile`, imports and mounts too.

**Cost.** None.

**Test.** `client.TestACloseThatWaitsForASalvagePublishesNothing` and `fsclient.TestTheCloseOfAFileThatIsGoneFailsOnlyIfItWasWritten`.
