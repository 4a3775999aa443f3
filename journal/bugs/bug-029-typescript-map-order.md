# Bug 29: the TypeScript client reordered maps

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0.
- **How it showed.** A `Map` with the keys 30, 10 and 20 was stored as 10, 20, 30. A ranking in a result arrived sorted in the same way.
- **Cause.** JavaScript lists the keys of an object that look like array indexes first, and ascending. The client went through plain
  objects in both directions.
- **Fix.** Where a plain object would move a key, the client uses a proxy that lists the keys in their order. A result keeps its type, and
  its order when it is sent back. A `Map` two of whose keys have one text is refused.
- **Test.** Three cases of `json.test.ts`, which failed without the fix. The script is `typescript-reorders-maps`.
- **Cost.** `structuredClone` refuses such a proxy.
