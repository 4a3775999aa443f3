# Bug 360: a refused deployment left another of the same jar half done

Found by seed 9202264 of the simulator.

## How it showed

A jar was deployed twice at once, with no fault. The first try met the end of a move and was refused. The second passed its first round, and
then ended in `outcome_unknown`, with the groups on different versions until the next `deploy`.

## Cause

Tries of one jar share a reservation, so that a repeat goes on with it. One that gave up ended it for all.

## Fix

The reservation lists the tries that have passed their first round. One that gives up strikes out its own, and ends the reservation and the
fence only if none is left.

At first that let overlapping tries keep a rival deployment waiting, which the partitioned cluster of seed 200301 showed, and `RunTest` keeps. So a
try that has waited in vain for its turn still ends the reservation for all, as does one that runs out of time over the stored rows. Either can
still cut another try short, which then ends in `outcome_unknown`.

Two drops of one name still share a reservation in that way. By the code, one can make the other end in `outcome_unknown`, which says to drop again.

## Test

`RacingCommandsTest.aRefusedDeploymentDoesNotHalveAnotherOfTheSameJar`, and the seed in `RunTest`. Both were seen to fail before.

## Scripts

It has none, and was not tried on real processes. Those of bug 48 still pass.

## Cost

Eight bytes in the reservation for each try. Rows without the list still open. If a deploying node dies and a repeat within 4 s is refused, the
dead try's fence now stands until it lapses after 65 s, as it does with no repeat.
