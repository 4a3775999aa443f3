# Bug 343: `replace` began cluster version 3 beside a node of 0.2.0

Suspected by a reader of the code (a model), and shown by its fixer (a model).

## How it showed

`upgrade` was killed once it had written `cluster.toml`, and one node went back to 0.2.0. `replace` of another node failed halfway, with
the third on version 3. The group had no leader.

## Cause

`replace` announces the file's roster, which has the new version. Only `upgrade` checked the nodes' releases.

## Fix

While `upgrade` is unfinished, `replace` refuses before it changes anything if a node answers with the older release. It cannot wait for
`upgrade`, which needs the lost node, nor learn the release of other nodes that are down. So unless a node has begun the new version, it
announces the roster of the old one (`Changes.begunFrom`), and leaves the rest to `upgrade`.

## Test

`ReplacementTest` has the check. `InterruptedUpgradeTest.norDoesAReplacement` and the script were seen to fail without the fix.

## Scripts

`replace-carries-out-upgrade` passes, also with `CONTROL=1`.

## Cost

None.
