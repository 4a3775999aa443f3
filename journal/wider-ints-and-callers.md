# Longs that were ints, and jars that break callers

## From `int` to `long`

A counter that outgrew its `int` took three deployments and a copy of every row, and a key could not grow at all. Yet a number's bytes do not depend on its width, in a
value or in a key, and a whole number is its own shard hash. Only names differ: a field's tag, a table's prefix and a shard key's layout are hashes of the type.

| Option | Why, or why not |
|---|---|
| Rewrite the rows, as erasing does | Both tags must be readable meanwhile, queued messages cannot be rewritten, and a table would need a second copy under another prefix |
| Let every `long` field also read the `int` tag, and the reverse | Nothing to declare, but every read of a record pays. Data that 0.3.0 kept hidden under an `int` namesake would appear. A table's prefix would depend on its history, and no longer on the jar |
| Give `int` and `long` one tag from now on | Every stored row of one of them would have to be converted |
| **`@WasInt`: a `long` with the `int`'s names** | No byte changes, so order and placement are the same by construction. It costs nothing, and both engines use the one codec. The mark must stay, and a refusal says so |

Only the last was built. To the rest of the platform, a number beyond an `int` is what a new enum constant is: a value that only one version reads. So a rollback reads the stored
data behind a fence, a message waits for its receiver's group, and a call is `unavailable`. Every decoder checks the range, so nothing is cut short.

One trap: keys of one Java class were taken to be compatible, so taking the mark off a key would have left its table empty. Keys are now compared by their layout.

## A new primitive field in an argument

Taking every missing primitive for zero would turn a forgotten amount into a transfer of nothing. Ignoring unknown fields would hide misspellings, and let an old
jar drop what a new client asked for. So the field is declared `@Added`. A call may leave it out, and the Java client does so while it holds nothing. A call that uses it
on an old jar is still refused.

`deploy` compares the JSON of each exposed method with the running version's, and lists what could fail a client. It refuses only with `--keep-callers`. Refusing by default was
considered. But the manual has always allowed these changes, the cluster cannot know whether any old client is left, and nearly every rollback would need a second try.
