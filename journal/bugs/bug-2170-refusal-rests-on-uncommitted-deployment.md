# 2170: An update was refused for good by a version that never ran

Found by the tester of the fix of bug 2106 (a model), which had left this path.

## How it showed

A leader and one of four followers were cut off just as they logged a deployment. They answered `not_found` for methods that the running
version had before and ever after.

## Cause

A node refuses a call that fits no method by itself, with no block. It asked whether its code was new enough, and not whether that was certified.

## Fix

`Applier.knowsCodeAt` also requires the certified state to have the same deployment. Until then the update waits, and ends as `unavailable`.

## Test

`FinalRefusalsTest.norDoesADeploymentThatOnlyAMinorityHasLogged` failed without the fix, and passes with it. The script is
`refusal-rests-on-uncommitted-deployment`.

## Cost

Such a refusal waits for a deployment's commit.
