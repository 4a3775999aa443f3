# Bug 178: After a split from one shard, the keyed retry of a call with no shard key was denied

Found by the tester of the fixes to updates (a model). It is a gap in the fix of bugs 56 and 147.

## How it showed

An update sent to `bank`, of one shard, committed. After `reshard bank 2` its retry got `bad_request`.

## Cause

`RecallJob` took a receipt with no shard key only from the shard that the request named. It lay under `bank-0`.

## Fix

A service's own name also stands for its first shard there.

## Test

`RetriesTest.aKeyThatNamesAServiceOfOneShardIsFoundAfterASplit`, seen to get `bad_request` without the fix.

## Scripts

`retry-after-first-split` passes, and so does its control.

## Cost

None.
