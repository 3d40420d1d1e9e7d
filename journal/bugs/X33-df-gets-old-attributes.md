# X33: on a cut-off worker, a program named `df` gets the root's old attributes (open)

**Found by** a reviewer of the documents, a model.

**How it shows.** `stat` under the name `df` showed the root's mode from before another worker's `chmod`.

**Cause.** `df` asks for those attributes only to learn the device, and health checks must not hang on it. The mount knows it by its thread's name.

**Why it is open.** The request is the same as any `stat`, so the only other choice is that `df` hangs in a cut. The real `df` prints none of these attributes.

**Test.** `mount.TestAProgramNamedDFGetsNoOldAttributesInACut`, marked as expected to fail.
