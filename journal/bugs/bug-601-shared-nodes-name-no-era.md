# Bug 601: groups on the same shared nodes could not be read together once half of all nodes were lost

Found by the tester of the register (a model), with seeds whose faults aim at the timekeepers.

## How it showed

Four groups were on two sets of three shared nodes. After the set with most of the timekeepers was killed, a read of the two groups that
were left was refused as `unavailable`. The same happened to a single shared node whose two readers were lost.

## Cause

A leader that hears only a minority of the nodes names an era only if one of them holds no replica of its own group, since otherwise it has nobody to
share the era with. On shared nodes its own group's nodes hold other groups too, so all of those stayed alone.

## Fix

A leader that shares its node with another group also names an era, but only once it has gone alone. It does not do so sooner, so that a set
of nodes which is merely late stays in the others' era.

## Tests

`ErasTest.theGroupsOfSharedNodesAreReadTogetherThoughNoOtherNodeIsLeft` and the script `half-the-nodes-are-lost` fail without the fix.
