# Tables say where their rows belong, and no bytecode is traced

## The problem

Release 0.3.0 read bytecode to learn three things: a table's shard key, what a constructor makes of a shard key, and whether code depends on the numbers of
shards. That took 13 classes and 2,032 lines, which 15 bug entries name, and bugs [6](bugs/bug-006-put-in-wrong-shard.md),
[209](bugs/bug-209-retry-after-component-shard-key.md), [407](bugs/bug-407-dropped-service-bound-by-old-jar.md) and [460](bugs/bug-460-returning-method-misses-rows.md) were still open.

## The rules

1. **Each row of a table with a shard key lies in that key's shard.** `StoredDataCheck` establishes this behind a deployment's fence, `RowPlaces` keeps it at each write,
   and `Sorter` asserts it in a resharding. The deploying node refuses an undeclared table. A stored jar with one cannot add to it.
2. **A call that its key has routed does not take another shard's row for a missing one.** `Run` checks this for reads and updates alike, with the count of shards in the call's own frame.
   The failure is a refusal of the chain or the update, so no code catches it. Whether the caller named the shard travels in `Question`, so a moved call, an update's read and the verifier agree.
3. **A call's shard follows from its JSON and its method's `@ShardKey`.** `KeptKey` compares the key before and after each constructor as the JSON is parsed. `TypeHistory` binds a method's name to its shard key.
4. **A service is resharded only if no call may use its shards' numbers, or it says `reshardable`.** `ApiCalls` lists the calls.

None of these adds state, so a crash between two steps has nothing to leave half done.

## Options

| Question | Option | Verdict |
|---|---|---|
| When to check a `get` | Always | A hash for each of a page's lookups |
| | Only if it finds nothing | Chosen. By rule 1, a row that is found was sought in the right shard |
| A routed scan that fixes no shard key | Return the shard's rows | Built first. It gave parts of answers ([bug 520](bugs/bug-520-keyed-scan-misses-rows.md)) |
| | Judge it by its prefix, or the key that it starts at | Chosen. That entry has the other options |
| A routed read of a `perShard` table | Refuse it | Breaks a shard's own counters and indexes |
| | Allow it | Chosen |
| A message for an undeclared table | Fail it | Its callback would hear of a failure, and a retry would run out of order |
| | Make it wait | Chosen |
| A method that returns with another shard key | Leave it to rule 2 | A retry would miss its receipt, and `perShard` rows are not checked |
| | Refuse it | Chosen. It compares declarations, and a new name is always taken |
| Shard numbers | Throw from `askShard` after a resharding | The operator would learn of it from failing calls |
| | Every service declares `reshardable` | Breaks `reshard` for programs that use no number |
| | Any use in the jar asks for the declaration | Built first. It refused to split four services of a test application that asks only a fifth by number |
| | A use binds the service that the call itself names, or else all | Chosen. `cx.shardOf(..) == cx.shard()` now needs the declaration, and a loop over `cx.shards` becomes possible |
| Timers' ids | Follow calls from each service | Needs the call graph |
| | One fact for the jar | Chosen. A split may now wait for a keyless timer because another service keeps ids |
| Retries of calls that an earlier release routed by a constructor | Delete `Rerouting` | A retry runs twice if the constructor is mended within the life of its key |
| | Refuse that deployment for so long | Keeps the remedy out for ten minutes, while calls are refused |
| | Keep `Rerouting` | Chosen. It compares no code, and acts only where a constructor assigns to a shard key. It can go with the last data that 0.3.0 wrote |

The verifier does not apply rule 3, so proofs of 0.3.0 with a computed key still verify. It applies rule 2 only to proofs of format 3
([bug 522](bugs/bug-522-old-proof-of-refused-read.md)).

## Cost

A `get` that finds its row pays nothing. One that finds none pays for a hash, and so does a routed scan. In a loop over 1,024 keys on an AMD EPYC that other work shared, that took 3 to 8 ns for an
`Integer`, 15 to 21 ns for a record's `long` field, and 43 to 48 ns for a `String` of 16 characters.

`bench stages --scale 0.05 --seconds 3` ran six times on 0.3.0 and six times with these rules, alternately. A page took 39.9 to 49.8 µs (mean 45.7) and
43.9 to 55.9 µs (mean 47.6). That machine's noise is larger than the difference.
