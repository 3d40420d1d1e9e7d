# A backup asked its target for the source's kind of key

**Found by** a tester, a model.

**How it showed.** With `--sse aws:kms`, each PUT to the target asked for `aws:kms` with no key. Amazon then uses its managed key, and not the target's default.

**Cause.** Only a named key was withheld from the target. `--sse AES256` overrode the target's default in the same way.

**Fix.** The target is asked only for what `--to-sse` and `--to-sse-key` say. One whose policy demands a request now fails in the probe, and the error names `--to-sse`.

**Tests.** The script `backup`, seen to fail without the fix.
