# V210: with a zone down, a slow journal was neither named nor relieved

Found on real processes by a tester, a model, who also wrote the fix. It was new in 0.6.0.

## How it showed

Four nodes had a light load, and one zone was dead. One journal took 120 ms longer for each sync. Small writes went from 2 to 150 ms, and after a minute its node still had all its shards.

## Cause

The planner takes late commits on most nodes for a saturated cluster, and then spares a node that does its share. It reasoned that no one slow node makes them late, which holds only with three zones.

## Fix

A cluster counts as saturated only while three zones are in service.

## Cost

With a zone down and full links, a node that is merely the busiest may be relieved, unless it moves over 32 MiB a second. That was not measured.

## Test

`planner.TestASlowJournalIsRelievedWhileAZoneIsDown`.
