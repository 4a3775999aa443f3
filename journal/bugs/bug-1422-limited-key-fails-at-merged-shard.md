# 1422: A key for one service failed at its merged shard

Found by the tester of the clients (a model).

## How it showed

After a merge, the retry of a confirmed update and a running `load` got `unauthorized`.

## Cause

A key's list of services was matched against the shards that exist now.

## Fix

A name that a shard of a listed service may have had is let through. A node whose catalog trails could take a new service for such
a shard, so the request says that it may name only a shard, and that is checked where it is bound.

## Test

`SecuredClusterTest.aKeyCoversItsServicesShardsButNoServiceThatIsNamedLikeOne` failed without the fix, and passes with it. The
script is `limited-key-fails-at-merged-shard`.

## Cost

None.
