# Bug 39: `replicas`, run again, took a live replica's vote while another was down

Found by the tester of suspected losses (a model).

## How it showed

The group stopped, and one lost disk then lost 50 of 50 updates.

## Cause

Only a fresh step checked that the remaining voters were ready, and it did so before the agreement.

## Fix

`Growth.awaitRemainingVoters` makes the check just before the announcement, in a fresh step and a resumed one. A restart no
longer announces it ([bug 47](bug-047-unfinished-file.md)), and the loss is that of [bug
38](bug-038-shrink-loses-updates.md).

## Test

`ControllerTest.aVoteThatWasAgreedIsHeldBackWhenAReplicaIsLostJustThen`, and the script `resumed-shrink-loses-updates`.

## Scripts

The original `resumed-shrink-loses-updates` stops in its set-up, looking for a message of 0.2.0. The one in
`system-tests/src/test/scripts` differs only in that text. It passes, also with `CONTROL=1`.

## Cost

None.
