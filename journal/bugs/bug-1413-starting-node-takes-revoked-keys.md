# 1413: A starting node took revoked keys before it had asked a peer

Left by the first fix of this bug, and noted by its author (a model).

## How it showed

By the code, a group of one opened its port at its first turn, before any link. With an old disk and an old `cluster.toml` it then
served revoked keys, though its peers were up. A node with an empty disk took a forced election or a list of nodes from a revoked
admin key.

## Cause

Only a peer can tell such a node of a revocation, and nothing waited for one.

## Fix

A node that has peers keeps its port shut until one has sent its revocations, for up to 2 s. A node that has no data and has heard
no peer refuses two commands that need no peer and would bind its peers later:
a list of nodes, and a new
group's first data.

## Test

`OpeningTest` and `EndedAccessTest.aNodeWithAnEmptyDiskAndAnOldFileLearnsOfARevocationBeforeItAnswers` failed without the fix, and
pass with it.

## Cost

A node that starts while all its peers are down opens its port 2 s later.

## The third fix

That left a node with an old disk and an old file, which reached no peer or only one like itself, and a node that waits for `upgrade`.
Such a node now [takes no key](../keys-are-confirmed.md), except from a command that also holds `cluster.key`. That replaces the refusals above.
The tests are `EndedAccessTest.nodesThatReachOnlyEachOtherTakeNoKeyButTheOperators` and the script `lone-old-disk-takes-revoked-key`.
