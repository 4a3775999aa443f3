# Bug 603: rival eras refused pages of groups that heard each other

Found by the tester of the register (a model).

## How it showed

Of four simulated groups, g1 was cut off from g2 and g3. About 6% of the pages of g0 and g1 were refused for as long as that lasted. No answer was wrong, and no update failed.

## Cause

Each side named an era whose timekeepers the other could not reach, and a group that reached both followed whichever was higher.

## Fix

Any node can make a round for another. So a leader that looks for timekeepers also asks those nodes for a round of the highest era. The first to return one becomes its *detour*, and no era is named.
A leader that finds none bears a rival for 0.6 s, which is within the staleness limit. After such a contest, the audit leaves the timekeepers alone for ever longer.

In 48 random patterns of cuts among 3 to 6 groups, each for 12 s, over three eras were named in 23 before, and in 6 now. No page of g0 and g1 failed in either.
`ErasTest.aGroupThatReachesOnlyOneOtherIsStillReadWithIt` requires that the era settles.

## What remains

A detour is one step long, so that no request can circle. Where no timekeepers lie within two steps of every leader, eras still take turns. In the worst pattern, 14 were named, and an update took 754 ms.
