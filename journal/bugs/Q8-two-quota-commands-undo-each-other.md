# Q8: two quota commands at once lift each other's limit

**Found by** a tester, a model.

**How it showed.** `--bytes` and `--files` both exited with 0, and the project had only one limit.

**Cause.** Each command read both limits, and sent both.

**Fix.** The request marks the limit that it has only read, and the bank keeps its own.

**Cost.** Two fields. A bank of 0.4.0 ignores them, and acts as before.

**Test.** `shard.TestTwoCommandsAtOnceEachSetTheirLimit`.
