# Bug 406: a deployment ended a node whose application has large constants

Found by the tester of the last fixes (a model).

## Cause

`Deployer` ran a new jar's initializers beside the running release and a spare one, with a budget of 64 MiB whatever the heap had left.

## Fix

The node first unloads its spare releases. The initializers may then allocate only what the state, the running code and the calls leave of the
budget, and at least 16 MiB. A jar that needs more is refused before any group hears of it.

## Test

`LargeConstantsTest`, and the script `deployment-with-constants-ends-leader`.

## Cost

Allocation is counted, [text by its width](bug-740-plain-constants-counted-twice.md), so constants may be refused that would have fitted. Only the node that takes the deployment
judges. A node with a smaller heap or a fuller cache is not asked, and a rollback to an accepted jar is not bounded.
