# 3941: A true token was refused after two consents

Found by a tester of old disks and named tokens (a model). The fix of [bug 3903](bug-3903-lost-token-passes-when-clocks-go-back.md) caused it, so no release has it.

## How it showed

g0 and g1 came back on old disks, and g1 was forced first. A new session then used a row of g4, which lost nothing. After g0 was forced too and the cluster restarted, that session's token got `bad_token` for that row (P4).
The script is `true-token-refused-after-two-consents`.

## Cause

The token had g0's lost name, which was the last that its node had heard. A lost name was excused if g0's stamps had leapt since the token's frame. But groups that lose updates together leap only once, and that frame lay after the leap.

## Fix

The leap is measured from the time at which the token says that g0 had the name. A group that notices a loss leaps past all that was heard of its lost history, in whichever order the groups go on.

The tester proposed to excuse every name that was heard before g0's last loss. That needs another field in the testimony. A token states that time only roughly, so it would also excuse names from after the loss, whenever g0 had been idle for half of the time since.

## Test

`OldClusterTest.aTrueTokenFromBetweenTwoConsentsIsTaken`.

## Cost

No format changes. A token's name is no longer checked if g0 had neither changed nor elected since another group's leap, or for about a year.
