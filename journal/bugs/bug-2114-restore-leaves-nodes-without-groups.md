# 2114: After a group's removal, a restore left shared nodes without groups

Found by the tester of the operator's tools (a model).

## How it showed

A backup had g0 and g2. `restore --layout shared --nodes 2` put both on one node. A later `group add` ended the idle node.

## Cause

`Topology.onSharedNodes` chose a group's set of nodes by its number, and numbers have gaps.

## Fix

It goes by the group's place among those that are left. There are never more sets than groups, so each gets one.

## Test

`SharedSeatsTest.everySetGetsAGroupThoughTheirNumbersHaveGaps` fails without the fix, and passes with it. The script is
`restore-leaves-nodes-without-groups`.

## Cost

None. In the separate layout, such groups may still lie unevenly on their hosts.
