# Bug 542: `upgrade` let a grown group's old sole disk serve alone

Found by a tester (a model), before the release.

## How it showed

A group grew from 1 to 3 replicas under 0.3.0, was upgraded, and counted to 3. Its first host then went back to a snapshot from before it grew,
while the other two were down. The node said that it waited for `stillframe upgrade`. Run on the present `cluster.toml`, that command let it serve
alone, and the next update counted 2.

## Cause

The command told every waiting node to go on. The word carries no list of nodes, so this one went on under its own, which names no peer.

## Fix

The command tells no node whose epoch is earlier than the file's, and says to copy the file to its host. Such a node also goes on if it reaches
a peer, which tells it the present epoch.

## Tests

The script `upgrade-wakes-old-sole-disk` failed before the fix. It also follows the advice, and counts 4.

An old copy of the file was also thought to let `upgrade` miss an unfinished command. `old-copy-upgrades-amid-change` found no harm in that.
Amid `replicas`, the nodes had heard of the change, and `upgrade` refused the copy. Amid `group add` they had not, and that command was finished afterwards.

## On the old file

Nothing there shows that the group grew. So `upgrade` takes groups of one from 0.3.0 or earlier only with `--never-grew`. `old-file-wakes-old-sole-disk` failed before that.
