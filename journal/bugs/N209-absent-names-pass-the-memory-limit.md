# N209: kept absent names took a mount past `--max-memory`

Found by two testers, both models. It was new in 0.6.0. **Fixed.**

## How it showed
After 70,000 misses of long names, a mount with a limit of 128 MiB took up to 177.

## Cause
The names were bounded by their number alone. Each has a string, a map entry, and a record in the ledger for each 43 bytes. The collector counts neither the ledger nor the program's own pages, which had also outgrown their allowance of 24 MiB.

## Fix
The names may take a thirty-second of the limit, and the allowance is 40 MiB.

## Cost
With 128 MiB a mount keeps about 14,000 short names in place of 49,000, and asks about the others. Its heap has 16 MiB less. Nothing changes for a mount without a limit.

## Test
`TestAbsentNamesKeepWithinAMountsMemory`.
