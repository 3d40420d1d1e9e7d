# T16: each handoff began `--flush-after` afresh

Found by the second tester of the core, a model.

## How it showed

With `--flush-after 20s` and a scale-out, a write reached the bucket after 38 s. `status` gave its age as 10 s when it was 26.

## Cause

Records have no times. An owner notes each second how far its log has come, and a new one knew nothing earlier than its own start.

## Fix

A handoff carries the ages of the three records by which a flush can fall due: the first untrimmed one, the first after the checkpoint, and the oldest write. A takeover needs none, since it flushes at once what the dead node had.

## Tests

`TestAHandoffPutsOffNoFlush`.

## Cost

A field in the handoff's reply.
