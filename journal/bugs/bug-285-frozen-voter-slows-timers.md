# Bug 285: one frozen follower cost `timers` 6 s a page

Found by the tester of the fixes to the operator's tools (a model). The fix of bug 277 caused it.

## How it showed

`timers cancel --all` of 12,000 timers took 38 s, and 2 s if that follower was dead.

## Cause

Every voter was asked for its status before and after each page, and a silent one takes 3 s.

## Fix

`ShardWatch` asks a silent node once, and each page's last look is the next one's first.

## Test

`ShardWatchTest` counts the questions, and was seen to fail with the silent node asked again. The script failed before the fix.

## Scripts

`frozen-voter-slows-timers` passes, also with `CONTROL=1`.

## Cost

A command still waits 3 s once.
