# 2106: An update was refused for good because of a row that was never committed

Found by the tester of the record (a model), with `run.py --seed 771001 --groups 3 --replicas 5 --nodes 5`.

## How it showed

A leader was cut off together with one of its four followers, so it could log blocks that never committed. Updates that succeed on every
committed state then failed as `over_budget` or `too_deep`. A try was told that its call had been settled without a run, and a late try then ran.

## Cause

`BlockBuilder.refuse` replied once the cut was in the leader's own log. Only what service code threw waited for a commit.

## Fix

Any refusal that is not passing asks for a block, and goes out once that is certified. If the term ends first, the next leader judges the
command anew. The end of a deployment's reservation, which no caller sees, is now a passing refusal, so that it costs no block.

## Test

`FinalRefusalsTest.aRowThatOnlyAMinorityHasLoggedGivesNone` failed without the fix, and passes with it. The scripts are
`refusal-rests-on-uncommitted-update` and `uncommitted-bar-denies-run`.

While that reservation's end still cost a block, two simulator tests had other histories, and failed. `LateFramesTest` counted 501 questions
where it allows 499, which was not traced. `LostEntriesTest` found an index that was not filled again.

## Cost

Such a refusal takes as long as a commit, and needs the group's majority. Without one, the call ends in doubt.
