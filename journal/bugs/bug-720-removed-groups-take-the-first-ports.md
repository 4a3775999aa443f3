# Bug 720: removed groups took the first ports of a restored cluster

Found while [the promises were checked](../promises-checked.md). It lost nothing.

## How it showed

A cluster had removed two groups. Its backup was restored with `--layout shared --replicas 7 --port 10100`. Nothing listened on port 10100, and `node-0` had 10114.

## Cause

A restored cluster keeps the seats of removed groups, and ports were given in the order of the seats. Shared nodes come after all of those. With separate nodes, as in 0.3.0,
the link ports and those of later groups moved. `restore` also checks a final backup's old ports against a plan without those seats, so it did not check all that it then used.

## Fix

The seats of removed groups get the last ports. The nodes get those that `init` would give them.

## Test

`RestoredPortsTest`, which failed before in both layouts.
