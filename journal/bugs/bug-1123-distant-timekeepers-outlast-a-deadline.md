# Bug 1123: a reply waited past its deadline for distant timekeepers

Found by the simulator.

## How it showed

The round trip between a group and all other nodes rose to about 500 ms. Its own updates that allowed 1 s then ended in `outcome_unknown`, against P8.

## Cause

An update waits for two rounds of the timekeepers. [The second wait follows the length of recent rounds](../distant-timekeepers.md), so that distant groups can be read together. Both together could thus take up to 1.5 s, whatever the caller allowed.

## Options

| Option | |
|---|---|
| Bound both waits by 1 s | Groups that are 500 ms apart could no longer be read together, though most updates allow 5 s |
| Give up the timekeepers at any caller's deadline | One hasty caller would fail everybody's pages |
| **Give them up at a caller's deadline, once the two waits have taken 875 ms** | Kept. That is 1.75 times `hold_ms`, so nothing changes for round trips of up to 400 ms |

## Test

`ErasTest.p8NoUpdateThatAllowsASecondWaitsLongerForDistantTimekeepers` fails without the fix.
