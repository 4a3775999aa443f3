# Bug 312: `call` and `key add` succeeded though their output was lost

Found by the tester of the clients (a model).

## How it showed

On a full disk, a saved proof or a new key was empty, and the command exited with 0.

## Cause

`System.out` hides errors.

## Fix

`call`, `key add` and `rotate key` check it, and fail with a message that says what was done.

## Test

`LostOutputTest`, seen to fail without the fix.

## Scripts

`lost-output-exits-zero` passes, and with `CONTROL=1`.

## Cost

`call` exits with 1 if its reader closes the pipe early.
