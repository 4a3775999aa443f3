# Bug 903: slow reads' lost deposits shut out quick ones

Found by seeds 9506314 on 0.3.0, 8700192 on `a47dd142d`, and 850281 on `c71d90913`.

## How it showed

A voter that stood in for the readers refused reads of healthy groups, which took it a few milliseconds each, with "is fetching as many as it can".

## Cause

A read that fetches leaves a deposit of 125 ms, and loses it if it takes over 50 ms. Five reads that waited for a paused group thus spent the node's budget. Only the trickle was left,
which lets in 200 reads a second divided by the number of groups, and quick reads used that up as slow ones did.

## Options

| Option | |
|---|---|
| Give back the deposit for time spent waiting for a seal | Seals are late in a storm too, so it loosens the bound against storms |
| Keep a budget for each group | A slow read has entered many groups, and does not know which to blame |
| **A read that ends promptly gives its place in the trickle back, unless the node's own time is spent** | Kept. Both bounds stand: as many slow reads get in as before, and quick ones still get a tenth of a thread |

## Test

`FallbackBudgetTest.p8DepositsThatASlowGroupHasCostDoNotShutOutQuickReadsOfOthers` fails without the fix. Each of the three seeds passes on its own commit with the fix added.

## What is left

Slow reads that come faster than the trickle still use it up, and quick ones are then refused with them.
