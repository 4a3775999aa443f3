# Bug 2263: clients took a reply from before their token

Found by a tester of release 0.5.0 (a model), or while fixing what that tester found.

## How it showed

Behind a gateway that dropped the header of the token, reads lacked the client's own update, though their frames showed it.

## Cause

Only watches compared an answer with the token that had been sent.

## Fix

Both clients, `call` and `export` compare every reply. An update's retry rightly has an older frame, so there the frame in the new token counts. A follower whose query was dropped would get a newer frame and no changes, so changes now say `since` which frame they are. A dropped token of a lost history still does not show in a reply that is as new as the token. Bug 2404 has a dropped `fresh`.

## Test

`ReplyChecksTest`, `reply-checks.test.ts`, `TableExportTest` and `CallCommandTest`.

## Cost

One comparison for each reply.
