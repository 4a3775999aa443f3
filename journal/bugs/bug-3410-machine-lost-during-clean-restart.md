# 3410: A machine that is lost during another's clean restart stalls its groups

Found by a tester of lost machines and disks (a model), with `machine-lost-during-clean-restart`. It is open.

## How it showed

One of three nodes was stopped with SIGTERM, and a second was lost before it came back. Every group stayed without a leader.

## Cause

The lost node held the batons.

## What was tried

A baton with each peer loses an acknowledged update in the exhaustive model, and [so must any rule](../no-fix.md#3410-a-machine-is-lost-during-a-clean-restart) that survives the loss of either peer on three machines.
A holder outside the group loses one too, unless the group has three replicas and just one such holder. That was not built.

## Test

`BatonModelTest.aBatonWithEachPeerLosesAnEntryEvenIfItCountsOnlyBesideItsGrantor` and `aHolderOutsideAGroupOfThreeIsSafeOnlyIf…`. The script is expected to fail.
