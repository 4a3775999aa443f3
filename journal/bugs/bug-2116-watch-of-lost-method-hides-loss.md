# 2116: After a lost deployment, a watch with a lost token got `not_found`

Found by the tester of losses (a model). It is the mistake of bug 1803, which its fix left in watches.

## How it showed

A group lost a deployment. A watch of a lost method got `not_found`, and one with a lost field got `bad_request`. A client stops for
good on those, so a page that only watches never heard of the loss.

## Cause

A stream held its token against the lost times only when it had answers to show.

## Fix

It also does so before it ends with a refusal, for the groups that the refused reads entered.

## Test

`LostCodeTest.aCallOfALostMethodIsRefusedForItsToken` fails without the fix, and passes with it. The script is `watch-of-lost-method-hides-loss`.

## Cost

Unlike a read, a watch of an unknown method gets `bad_token` for a token that the node's own group has lost even if the service lies
wholly in other groups. Without the token, it then gets `not_found`.
