# Bug 309: `rotate certificates` with a former `ca.key` locked everybody out

Found by the tester of the operator's tools (a model).

## How it showed

The authority was rotated while `ca.key` was offline. That key was later brought back for `rotate certificates`. Every node took a certificate that nobody could verify, and no command could reach one to mend it.

## Cause

`Authority` paired the key with `ca.pem` unchecked.

## Fix

Every command that issues a certificate first checks that the key signs for an authority in `ca.pem`. `rotate authority --finish` says that `ca.key` is new.

## Test

`AuthorityTest`, seen to fail without the fix.

## Scripts

`old-ca-key-locks-cluster` passes by the refusal, and with `CONTROL=1`.

## Cost

None.
