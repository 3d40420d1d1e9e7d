# V13: the script for EC2 claimed machines that it did not control

Found by a reviewer, a model, and shown with a mock of `aws`.

## How it showed

`ec2-node stop` succeeded for a wrong fleet or region, and left the machine running. The script also started spot instances, which EC2 ends and starts by itself.

## Cause

It took finding no instance for a stopped one, and did not look at the kind of instance.

## Fix

A stop that finds no instance of the whole fleet fails. A start refuses a spot instance.

## Cost

A start makes one more request to EC2.

## Tests

`internal.TestTheScriptForEC2SucceedsOnlyIfItControlsTheMachine`.
