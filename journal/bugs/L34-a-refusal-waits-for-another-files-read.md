# One job's page fault made refusals of locks on other files wait out an outage of the bucket

**Found by** a tester of the mount's fixes, a model.

**How it showed.** A job faulted on a cold texture on which it had a `flock`, while the bucket was down. Every `flock -n` on another worker, of any file of that shard which the first worker had locked, hung for the 25 s of the outage.

**Cause.** L33's fix. A mount answered the owner's check only once the reads of all its locked files in the shard had ended, and the owner now waited for that.

**Fix.** The mount waits 100 ms for reads, and then answers with those that are left. The owner asks again until the ones of the file in question, from the first answer, have ended. Later reads show that the file was still open, so a job that streams a file holds no refusal up for long.

**Test.** `fsclient.TestARefusalWaitsOnlyForItsOwnFilesEarlierReads`.

**Cost.** One more field in the protocol. A refusal still waits for a read of that very file, since the mount cannot tell whether it has been closed.
