# Bug 1160: streams that shared a watch were given its refusal as an answer

## How it showed

A deployment removed a method that 300 streams watched at one reader. Each should have ended with `not_found`. Instead, 128 first got that as an `answer` event, which says that the watch goes on.

## Cause

A watch keeps its latest run's content for the streams that share it. Only a stream that had waited for the run checked whether that content was an answer.
The others also skipped the second try at a fresh frame, which keeps a method that was just deployed from being `not_found`.

## Fix

A watch keeps only answers. A stream that finds none runs the read itself.

## Test

The simulator's `WatchTest.aRemovedMethodEndsEveryStreamThatSharesItsWatch` fails without the fix.
