# Bug 3230: a TypeScript read failed once its readers lacked memory

Fixed. Found by calling two small readers with odd keys. It was in no release.

## Cause

The client looked up the field that picks a read's reader in the parsed argument. If that field was left out, and had a name that every object inherits,
such as `constructor` or `valueOf`, it found a function and threw. Readers list such fields only once they have rows on disk, so the same call had worked before.

## Fix

Only the argument's own properties count. `affinity.test.ts` has the case.
