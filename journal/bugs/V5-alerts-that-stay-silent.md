# V5: two alerts stayed silent

Found by a reviewer and a tester, both models, and shown with a real Prometheus.

## How it showed

With two clusters in one Prometheus, the death of one paged nobody. Damage that a node found as it started raised no alert.

## Cause

`absent` gives nothing while any cluster has a healthy node. `increase` sees no step in a counter whose first sample is already 1.

## Fix

`ShoalNoNodes` fires for each job that has had a node in the last day, and has no healthy one. `ShoalDamage` also fires for any damage in the first hour of a process.

## Cost

A cluster that is retired on purpose pages for a day, unless its alert is silenced.

## Tests

`internal.TestAlertsFireWhenTheyShould`, which needs `promtool`.
