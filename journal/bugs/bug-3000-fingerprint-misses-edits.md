# Bug 3000: a deployment skipped the reread after two kinds of edit

Fixed. Found by reading `ReachedCode`. It was in no release.

## Cause

An index's entries could then differ from what its function gives.

- An enum's constants counted only if the enum's own class was reached. A constant with a body has a subclass, and `EnumSet.complementOf` gets all the others from it.
- `DateTimeFormatter.ofPattern("z")` throws in a jar that names a zone anywhere, but the zones counted only where the function itself named one.

## Fix

Each ancestor of an instance's class counts, with its constants and its own parents. A call of `ofPattern` counts whether the jar names a zone. `RereadTest` has both cases.
