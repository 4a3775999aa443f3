# Bug 176: A claim on a group's ids let a slow group hold up unrelated services for seconds

Found by the tester of the fixes to updates (a model). The fixes of bugs 95 and 65 caused it.

## How it showed

With one group 150 ms late, and eight clients passing `cx.newId()` to a read there, an update that only took an id took 1.5 s.

## Cause

It waited for every older claim on the ids, or on its shard's time, until near its deadline. The claimants went one at a time,
and each began a new frame, for which it waited for the slow group again.

## Fix

An update waits for such claims for half of `hold_ms` in all, and not while some group is later than that, since its reply will
wait for that group too. When one goes ahead, the others of its block go with it. A try that has lost only its ids keeps its frame.

## Test

`TurnsTest`. Its cases for ids and for the time, at 150 ms, were seen to fail without the fix. The case at 400 ms came later.

## Scripts

`ids-claim-stalls-other-services` passes (a median of 232 ms in its first run), and so does its control. `new-id-starves-update`
and `now-goes-back` still pass.

## Cost

An update that passes an id or the time to calls which take over 250 ms can run out of time as `conflict`, while others keep
taking ids or the time. It changes nothing then. Independence of groups (P8) comes first.
