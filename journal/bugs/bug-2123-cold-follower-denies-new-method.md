# 2123: A follower denied a new method to the deployment's own token

Found by market seed 5434 at `5a882c59`, run by a fixer (a model). It was not shown on real processes.

## How it showed

A deployment answered. An update of a method that it had added bore its token, and got `not_found`.

## Cause

A node trusts its own refusal once it has certified the token's frame. But its code comes from the newest state that it has applied, and a
follower puts off applying a block that needs pages from its disk.

## Fix

The node also requires that state to have its log's last deployment (`Applier.knowsCodeAt`). Until then the update waits, and after half
a second it gets `unavailable`.

## Test

Both cases of `ColdDeploymentTest.noFollowerDeniesAMethodToTheDeploymentsToken` failed without the fix, and pass with it.

## Cost

A wrong call may wait that long for its refusal, while a follower applies a deployment or a move.
