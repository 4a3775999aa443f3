# Bug 2262: the Java client rounded and coerced results

Found by a tester of release 0.5.0 (a model), or while fixing what that tester found.

## How it showed

1234567890.123456789012 lost digits in a `JsonNode` or a `Map`, and its fraction in a `long`. Null became 0, 255 the byte -1, and a date and time a date. A `java.sql.Timestamp` was sent without its microseconds.

## Cause

Jackson's defaults.

## Fix

`ExactNumbers` wraps the parser, so that the rule holds for any class, and `ExactTexts` reads times, UUIDs and keys. `USE_BIG_DECIMAL_FOR_FLOATS` would have lost -0.0, and broken programs that cast a double in a `Map`.

## Test

`ExactResultsTest`.

## Cost

On a busy machine, in three runs each: a result of 40 records took 87 to 101 µs before, and 93 to 132 µs after. A double of 17 digits takes about 0.1 µs more.
