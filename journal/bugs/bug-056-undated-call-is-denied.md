# 56: A call with no date was said not to have run, after its receipt had expired

Left by the earlier fixes of this bug, and noted by their author (a model).

## How it showed

In the simulator, an update whose `Stillframe-Call` had no date ran. Settled after `idempotency_ms`, it gave `{"ran": false}`.

## Cause

A missing receipt proves nothing unless the call is known to be younger than the receipts.

## Fix

A call with no date counts as being as old as its cluster. Once its group has run for five minutes, it gets no new bar, and
settling it gives its reply or `outcome_unknown`. An added group now takes its running time from the group that founded it, so
that it knows the cluster's age.

## Test

`SettlementTest.norIsOneWithNoDate` failed without the fix, and passes with it.

## Cost

The clients of 0.4.0 send no date. Behind a proxy or in a browser, they now report a refused update as `outcome_unknown`, though
it has not run. Answers and rejections are as before. Upgrading the client ends that.

## What is left

By the code, a call whose date was over `idempotency_ms` less five minutes ahead when it ran can outlast its receipt. Refusing
such tries would shut out clients whose clocks are fast, and they could not safely take a new name, since the old one would later
be taken. A group that has run for under five minutes in all misjudges a shard that it gets from one which has run for longer than
`idempotency_ms`. Bugs 2000 and 2160 ended both.
