# 1803: After a lost deployment, a lost token got `not_found`

Found by the tester of the clients (a model). For reads, the fix of bug 1633 caused it.

## How it showed

A cluster's only group lost a deployment. A client of the new version got `not_found` or `bad_request`, and never heard that its updates were lost.

## Cause

A call that found no method was not held against the group's lost times.

## Fix

It is, for reads and updates alike, unless the code knows the service and has all its shards in other groups. A retry still gets its first reply.

## Test

`LostCodeTest` failed without the fix, and passes with it. The script is `lost-deployment-denies-seen-method`.

## Cost

None. If every group has lost the deployment, a node whose group has no shard of the service still said `not_found`, which is bug 2111.
