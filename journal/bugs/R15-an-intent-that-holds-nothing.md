# An intent that held nothing could crash each owner of its shard

**Found by** a reviewer, a model, who read the code.

**How it showed.** In a staged run a salvage had brought back the name of a removed folder. An `rmdir` was prepared, the repair revived the folder, and a file was made in it. The intent could then not be kept, which is a panic.

**Cause.** A step on an inode without a link outdated no key, so its intent held none.

**Fix.** It holds the inode's attributes.

**Cost.** None.

**Tests.** `namespace.TestAnIntentOnARemovedFolderHoldsItsRepairBack`, seen to fail without the fix.
