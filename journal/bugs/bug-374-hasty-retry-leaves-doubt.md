# Bug 374: a last attempt with no time turned a refusal into `outcome_unknown`

Found by the tester of the clients (a model).

## How it showed

Under a twofold overload, 5 to 7% of updates with deadlines of 0.9 or 2 s ended in `outcome_unknown`, though they never ran. With 10 s it was under 1%.

## Cause

Both clients retried with as little as 20 ms left. A busy node cannot even refuse that soon.

## Fix

After a node's own `overloaded` or `deadline`, an update that is not in doubt is retried only while 250 ms are left, or a quarter of a deadline under 1 s. Reads,
updates in doubt, and calls whose node is silent or `unavailable` are retried to the end, as before.

## Test

`StillframeClientTest.aBusyNodesRefusalIsNotPutInDoubtByAHastyAttempt` and its like in TypeScript, both seen to fail without the fix.

## Scripts

`hasty-retry-leaves-doubt` failed, and passes, also with `CONTROL=1`.

## What remains

A node still says "did not reply in time, and may yet commit" of attempts with ample time. `client-overload-leaves-doubt` shows it, and is an expected failure.
Of 10,000 updates through the TypeScript client, on a busy machine, so many ended in `outcome_unknown`:

| Replicas, deadline | Before | After |
|---|--:|--:|
| 1, 900 ms | 698 | 193 and 288 |
| 3, 2 s | 477 | 528 |

## Cost

Such an update is refused up to 250 ms sooner, though a last attempt might have succeeded.
