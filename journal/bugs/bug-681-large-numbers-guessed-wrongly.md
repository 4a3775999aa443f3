# Bug 681: rows with large numbers in their keys were not sought ahead

The tester of compiled reads (a model) found it by reading. It was never in a release, and changed no answer.

## How it showed

For a `long` beyond 48 bits, such as a hash or a time in microseconds, a plan named a key that lacked the number. So the wrong row was
sought ahead, or sent for.

## Cause

`ClueValues` kept only the word of a whole number, and a key of over seven bytes has no word.

## Fix

Such a number is kept as bytes, as a long text is.

## Test

`HabitTest.numbersOfEveryLengthNameTheirRows`, which failed before the fix.
