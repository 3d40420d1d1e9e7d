# EC2's throttling failed the starts of a large resize

**Found by** a reader, a model. It has not been seen at Amazon.

**Cause.** The autoscaler runs `ec2-node` for all new nodes at once, and EC2 gives each action a bucket of tokens. The `aws` command gave up after five tries, and each failure cost 30 s.

**Fix.** The script asks `aws` for twelve tries, unless the environment says otherwise. Pacing in the autoscaler would have slowed every other cloud, and could not know an account's limits.

**Measured.** aws-cli 1.45.11 ran against a mock that answered `RequestLimitExceeded` for 25 s. The old script failed after five tries and 10 s, and the new one succeeded after seven tries and 31 s.

**Tests.** `TestTheScriptForEC2RidesOutThrottling`, seen to fail without the fix. Its mock only reads the settings.
