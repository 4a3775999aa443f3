# Bug 371: a `rotate key` whose output was lost led to a key that nobody had

Found by the tester of the clients (a model). The fix of bug 312 left it.

## How it showed

`rotate key shop >/dev/full` failed. Run again, it advised `--finish`, which ended the only known secret. Other commands still exited with 0 into a full disk.

## Cause

The key was printed after `cluster.toml` had changed.

## Fix

`key add` and `rotate key` print the key after their checks, and before they change anything. Every command but `node` exits with 1 if its output was lost.

## Test

`LostOutputTest.aCommandWhoseOutputIsLostFailsAndLeavesTheKeysAsTheyWere`, whose three cases were seen to fail without the fix.

## Scripts

`lost-rotated-key-locks-out` and `lost-output-exits-zero` pass, also with `CONTROL=1`.

## Cost

If `cluster.toml` then cannot be written, the command fails after it has printed a key that does not work. A command whose reader closes the pipe early
exits with 1, and says that it succeeded. The changelog has a row for that.
