# 2104: The shop gave up on a token that another call had just forgotten

Suspected by a tester of the clients (a model), and shown in a browser by the lead engineer (a model).

## How it showed

A watch and an update both got `bad_token`, as after a new start of the demo. The first went on without the token. The second showed the error,
and if that was the watch, it ended for good.

## Cause

The page asked whether it still had a token, and not whether the failed call had sent one.

## Fix

A call is repeated if it had sent a token, and the page forgets only that token.

## Test

"A watch and an update that have the same refused token both go on without it", in `web/test/shop.test.js`, failed without the fix, and passes with it.

## Cost

None.
