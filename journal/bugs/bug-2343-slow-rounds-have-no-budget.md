# 2343: A reader asked for a round of the timekeepers for every read while frames were late

Found by tracing why `LateFramesTest` once counted 501 questions where it allows 499.

## How it showed

With 12 other seeds, that test counted 473 to 516 questions, so any change of the core could fail it. It had counted 346 when it was written.

## Cause

Rounds came later than the budget for questions, and lay outside it. Each read that arrived after the last round asked for another, up to
500 a second, however many were unanswered. They were about 138 of the test's questions.

## Fix

The gap between rounds is at least an eighth of the time that the open ones span, between 2 and 30 ms.

## Test

The test is unchanged. With the same 12 seeds it counts 417 to 457 questions, of which 79 to 85 are rounds. Every read is still answered.

Asking less often for a group's own anchor was the first idea. A trace showed that those questions are for new reads, and not repeats.

## Cost

Where a round takes over 16 ms, a fresh read may wait for an eighth of a round more.
