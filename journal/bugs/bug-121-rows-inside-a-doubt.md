# Bug 121: `rows?token=` took a frame inside a doubt

Found by the tester of suspected losses (a model), by reading.

## How it showed

In the simulator, the token of an update that was made during a cut was taken for a frame of the whole table.

## Cause

`Exports.begin` took any token's frame unjudged.

## Fix

The group that gives a page names the table's groups at that frame, and `Export` judges the frame for them. One before their
latest doubt is `bad_token`. Later pages of the same frame are not judged again, so they outlast a failover.

## Test

`FollowedDoubtTest.rowsAreNotGivenAtAFrameInsideTheDoubt` was seen to fail without the judgement.

## Scripts

There is none.

## Cost

A first page at a token from before a failover may be refused.
