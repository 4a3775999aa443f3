# 3483: Deleting an old copy took another shard's idempotency keys

- **Found by** a tester who checked a record against the promises (a model).
- **How it showed.** A merged shard left a slow group, was split, and its new half moved back. 12 of 20 acknowledged deposits ran again when they were retried (`old-copys-purge-deletes-heirs-keys`).
- **Cause.** The group still deleted its old copy, with the keys under every name that had been merged into it. The split had given one of those names to a live shard, and an arrival waited only for a move of the same name.
- **Fix.** A shard does not begin to arrive while any move in that group has one of the names that its keys lie under.
- **Test.** `OldCopysKeysTest` failed without the fix.
- **Cost.** Such a move waits for the deletion, as a shard's return to its old group did already. The first fix left the source to give up after 10 s, saying that the target did not answer. From cluster version 7 on, the target tells it to wait.
