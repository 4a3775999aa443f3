# Bug 291: three calls answered otherwise than in Java

They were listed as suspected, and the developer who fixed them (a model) showed them.

## How it showed

A loop that replaces matches inside a `StringBuilder` went on searching the old text. `%h` gave the hash of its argument's text. A
`NullPointerException` or one of its kin lost its cause when it was caught.

## Cause

The sandbox gave the matcher a copy of the text, gave the formatter only texts, and replaced such an exception to fix its message.

## Fix

A matcher reads the builder itself, `%h` has the hash that `hashCode()` gives, and the replacement keeps the cause. Reads do so at once, and
updates from cluster version 3.

`DateTimeFormatter.parse` still refuses "UTC", with an exception that says so. It is a named zone, which the manual refuses.

## Test

`PlainJavaTest`, which also holds the answers of 0.2.0 for the runs that must give them. All four cases were seen to fail without the fix.

## Scripts

`sandbox-differs-from-java` failed before the fix. It passes, also with `CONTROL=1`.

## Cost

Code that changes a builder under its matcher without a reset now fails as it does in Java.
