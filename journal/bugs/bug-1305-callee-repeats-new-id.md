# 1305: An atomic update's callee repeated another group's ids

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** With no fault, 20 orders that were stored under `cx.newId()` got 10 ids, and 10 were overwritten.

**Cause.** In a callee, `newId` joined the count of the group that ran the update to the number of the callee's group.

**Fix.** `Ids` takes the group's number from the settings of the replica that holds the count, so no caller can name
another. A block is reproduced only before it is logged, so the blocks of 0.4.0 replay as they are.

**Test.** `CalleeIdsTest`, with a call, a handler and a nested callee. It failed before the fix, and passes with it.

**Cost.** None.
