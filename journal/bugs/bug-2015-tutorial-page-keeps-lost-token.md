# Bug 2015: the tutorial's page kept a lost token

Found by a tester (a model).

## How it showed

The page showed an update that its group then lost with two disks. It showed the message of `bad_token` from then on.

## Cause

The page watched again every 2 s with the same token.

## Fix

It calls `forgetToken` after `bad_token`.

## Test

`web/test/tutorial.test.js`, seen to fail without the fix, and the script `tutorial-page-keeps-lost-token`.

## Cost

None.
