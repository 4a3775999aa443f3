# Bug 541: the upgrade's messages led operators astray

Found by a tester (a model), before the release.

## How it showed

- An operator who followed 0.3.0's manual restarted one node, which never got ready. Nothing said that all must be restarted. The check
  advised waiting for that node or replacing it, and the old nodes' logs say "Upgrade one release at a time".
- On 0.2.0, `upgrade --check` demanded declared tables, which that release does not have. So it could never pass.
- One who skipped the check learnt of undeclared tables only from refused updates, when the way back had closed.

## Fix

A waiting node's warning names both ways out. It is in its log and in `status`, that of 0.3.0 too. The check and `upgrade` say the same.
Under cluster version 2 or less, undeclared tables are a note of the check. `upgrade` refuses them unless it is given `--declare-later`.

`upgrade` still does not look for stored fields that the running jar lacks. That decodes every row, which every node would have to do
during the pause.

## Tests

The scripts `node-by-node-leads-out` and `unchecked-tables-hold-the-upgrade` follow each piece of advice with the real releases.
`UpgradeTest` has a replica that missed the declaring jar.
