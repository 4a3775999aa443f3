# Bug 2261: the TypeScript client sent null or {} for a value

Found by a tester of release 0.5.0 (a model), or while fixing what that tester found.

## How it showed

An invalid `Date` was stored as null, so its row never expired. A `Promise`, a `FormData` or an instance with private fields overwrote a row with nothing.

## Cause

`JSON.stringify` writes only enumerable fields, and null for much else.

## Fix

`sendable.ts` refuses whatever JSON cannot see all of. Refusing every instance of a class would have been simpler, but programs send those with public fields. Bug 2402 has those that also have a private field.

## Test

"what JSON would lose is refused, wherever it lies" in `json.test.ts`.

## Cost

3% to 15% of writing an argument, which takes 1.8 µs for a page. Instances of classes took 2.4 times as long until the members of each prototype were remembered, and now take up to 1.3 times.
