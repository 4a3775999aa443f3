# Bug 343: `replace` began cluster version 3 beside a node of 0.2.0

Suspected by a reader of the code (a model), and shown by its fixer (a model).

## How it showed

`upgrade` was killed once it had written `cluster.toml`, and one node went back to 0.2.0. `replace` of another node failed halfway, with
the third on version 3. The group had no leader.

## Cause

`replace` announces the file's roster, which has the new version. Only `upgrade` checked the nodes' releases.

## Fix

While `upgrade` is unfinished, `replace` refuses before it changes anything if a node answers with the older release. It cannot wait for
`upgrade`, which needs the lost node, nor for other nodes that are down, since those may be lost too. They must start on the new release.

## Test

`ReplacementTest` has the check. The script was seen to fail without it.

## Scripts

`replace-carries-out-upgrade` passes, also with `CONTROL=1`.

## Cost

None.
