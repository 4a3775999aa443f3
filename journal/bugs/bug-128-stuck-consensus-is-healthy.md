# Bug 128: a node whose consensus thread was stuck passed its health check

Suspected from the code, and seen by the testers of [bug 84](bug-084-blocked-log.md) (models).

## How it showed

Nodes that had frozen on their log still gave 200 on `/v1/health`, so no supervisor restarted them.

## Cause

Lanes answered that path by themselves.

## Fix

The replica's thread notes the time once a second (`Health`). After 10 s without that, `/v1/health` is 503.

## Test

`HealthTest`, which was seen to fail with the limit taken out. It tests the rule alone. With bug 84 fixed, no way is known to make a real
node's thread stick.

## Scripts

There are none.

## Cost

A process that is resumed after a pause of over 10 s may give 503 until its next turn.
