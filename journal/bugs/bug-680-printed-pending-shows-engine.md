# Bug 680: a read that printed a `Pending` showed which engine ran it

The tester of compiled reads (a model) found it by reading. It was never in a release.

## How it showed

A read that left out `get()` in `"price: " + cx.ask(...)` answered `Answer` as compiled code, and `Call` in the general engine.

## Cause

An object with no `toString` prints as the name of its class. Each engine has its own classes for a `Pending` and a `Read`.

## Fix

`ClassNames` gives those classes the names of their interfaces, in texts, in `getClass().getName()` and in the message about a value of the
wrong type. Sharing the classes between the engines would also do, but would cost compiled code an object for each call.

## Test

The random applications of `CompiledReadsTest` print both. The script `printed-pending-shows-engine` failed before the fix, and passed with `CONTROL=1`.
