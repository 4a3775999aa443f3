# Bug 962: the generator held back pages that the clients would send

## Cause

The clients [hold back](../holding-back.md) reads only from readers. The generator did so from every server that had a share of its load, which with `--any-node` includes the voters.
Such a run spared an overloaded cluster as no client behind a load balancer does.

## Fix

`Target` says whether the servers with a share are known to be readers.

## Test

`FleetTest`.
