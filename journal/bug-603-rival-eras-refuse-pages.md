# Bug 603: rival eras refused pages of groups that heard each other

Found by the tester of the register (a model). It is only partly fixed.

## How it showed

Of four simulated groups, g1 was cut off from g2 and g3. About 6% of the pages of g0 and g1 were refused for as long as that lasted. No answer was wrong, and no update failed.

## Cause

Each side names an era whose timekeepers the other cannot reach, and a group that reaches both follows whichever is higher. A leader bore
such a rival for up to 2.4 s, which is longer than the staleness limit.

## Fix

It now waits for 1.2 s at most. In 48 random patterns of cuts among 3 to 6 groups, each for 20 s, pages failed in 2 instead of 11.
`ErasTest.aGroupThatReachesOnlyOneOtherIsStillReadWithIt` fails with the longer wait.

## What remains

The eras still take turns until the links are mended, and the worst pattern lost 55 of 400 pages. Pages with a new token or `fresh` were not measured, and must
wait for their groups' turn. To settle, a leader would have to choose timekeepers that both sides reach, and the audit would have to leave those in place.
