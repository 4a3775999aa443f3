# Bug 123: With `idempotency_ms` under 5 s, a change of leader could run a keyed update twice

Suspected from reading the code (by a model).

## How it showed

It was not run by itself. `retries-outlast-keys` showed the same cause with a client's retry in the place of the node's.

## Cause

A node sends an update to each new leader until its deadline, and only the key's receipt keeps it from running again. The
setting could make that expire sooner.

## Fix

A key lasts at least 5 minutes more than the longest deadline, whatever `cluster.toml` or a backup says. See bug 55.

## Test

`KeyLifeTest`, with 1 ms, and with deadlines longer than the setting. Those cases were seen to fail without the fix.

## Scripts

It has none. `retries-outlast-keys` passes.

## Cost

As for bug 55.
