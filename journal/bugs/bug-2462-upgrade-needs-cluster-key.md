# 2462: `upgrade` refused an operator who had only the admin key

The third fix of bug 1413 caused it, and its author (a model) noted it.

## How it showed

With all nodes stopped and prepared, `status` and `upgrade` were `unauthorized` in a folder that had no node's `cluster.key`.

## Cause

Waiting nodes have no links, so none could learn from the others which keys are revoked.

## Fix

The command [carries each node's word](../keys-are-confirmed.md) to the others. It also waits for a node that has gone on and takes no key yet.

## Test

`ConversionTest.anUpgradeNeedsNoNodesFolderButOneNodesWordIsTooLittle` failed without the fix.
