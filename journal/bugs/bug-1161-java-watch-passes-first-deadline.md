# Bug 1161: a Java watch waited past the deadline for its first answer

## How it showed

A watch must throw after 10 s without a first answer. Against a mock proxy that sent only comments, it was still waiting after 30 s.

## Cause

The deadline was checked between requests. A pause and a request to a silent node can take 7 s together, and any byte prolongs a request.

## Fix

A timer ends the watch, as in the TypeScript client. Shortening the last request would not have ended one that keeps getting bytes.

## Test

The client's `WatchTest.itEndsAtTheDeadlineOfItsFirstAnswerThoughARequestIsUnderWay` fails without the fix.
