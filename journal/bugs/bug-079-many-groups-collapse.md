# Bug 79: overload outlasted its cause on 48 groups

Found by an earlier tester (a model).

## How it showed

After their reader was frozen and thawed, 48 groups did not serve again.

## Cause

A reader that was behind fetched rows, which starved its feed, and voters that stood in for it followed every group.

## Fix

The work toward 0.3.0 gave both a budget, as [its entry](../overload.md) describes.

## Test

The overload runs of the simulator. They were not run without the budgets for this entry.

## Scripts

`many-groups-collapse` passed once on a quiet machine: every second from 3 s after the pause had all of its pages good. It has no control.

## Cost

Voters serve few pages while no reader does. P11 was not met on 120 groups, which has not been tried again.
