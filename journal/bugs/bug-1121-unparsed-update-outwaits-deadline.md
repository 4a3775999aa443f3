# Bug 1121: an update that waited to be parsed outwaited its deadline

Found by reading.

## Cause

An update that no lane has parsed waits in `Parser` for the service worker, and nothing watched its deadline there. With the worker held up for 2 s, an update that allowed 200 ms was refused after 2 s, against P7.

## Fix

`Parser` refuses it with `deadline` when that comes, whether it is queued or the worker has it. It is never sent on afterwards, so the refusal is definite.

## Test

`HeldWorkerTest` fails without the fix.
