# 2400 to 2406: Conversions and ranges that still misled

Found by the tester (a model) of the fixes of bugs 2260 to 2266.

| | How it showed | Cause | Fix | Test |
|--:|---|---|---|---|
| 2400 | The Java client made 1 of 1.5 in a class with `@JsonUnwrapped` or `@JsonTypeInfo`, and rounded for a creator that takes a double. A `Timestamp` lost its microseconds, a `Date` of the year 1 went back two days later, and a set or a map merged what differed | Jackson reads buffered fields with a parser of its own, and converts some values after the parser | `ExactContext`, `WholeValues` and `OldTimes` | `ExactResultsTest` |
| 2401 | A scan from the nil UUID to `new UUID(Long.MAX_VALUE, Long.MAX_VALUE)` gave half the rows. Paging by time under a nil parent was refused on every page | The pair ascends in both orders. Every time and constant counted as a range's start | One end from each order is refused. Only an early time, the first constant and false count as a start | `MisleadingRangesTest` |
| 2402 | The TypeScript client sent an instance without its private field, if it had a public one and no getter | No reflection shows such a field | The class's source is searched once for `this.#name` | `json.test.ts` |
| 2403 | A CSV export turned half a surrogate pair into U+FFFD, so two keys could become one | UTF-8 cannot hold it | The export fails, and points to `jsonl` | `TableExportTest` |
| 2404 | Behind a proxy that dropped `Stillframe-Consistency`, a fresh read missed another client's update | No answer says that it is fresh | The clients also send `?fresh=1`, which the node obeys | `ReadPromisesTest`, and both clients' tests |
| 2405 | The console showed the result 9007199254740993 as 9007199254740992 | `JSON.parse` | It keeps each number's text | `secured.test.js` |
| 2406 | A proxy that caches posts by their bodies acknowledged three equal updates, of which one ran | The kept reply was as new as the token, and did not forbid caching | Updates and fresh reads are answered with `no-store`. Each reply repeats its call's consistency, token and key in `Stillframe-Obeyed`, and the clients refuse one that differs | `StrictRequestsTest`, `ReplyChecksTest`, `reply-checks.test.ts` |

## What was not chosen

| Option | Why not |
|---|---|
| Let an open scan begin at the nil UUID if a row has that key | A scan that was meant for all rows would then give half of them. So paging from such a row stays refused, and the advice says how to go on |
| Only have an answer say that it is fresh | The client could then only fail. The query gives the right answer, and `Stillframe-Obeyed` is for a proxy that drops that too |
| Refuse a reply that has no `Stillframe-Obeyed` | Every call to a node of 0.5.0 would fail during an upgrade. So a proxy that both caches and strips that header still misleads |
| Repeat a hash of the key | The key itself cannot collide, and is at most 255 characters |
| Repeat them in the body | A kept result is sent as it is, and would have to be copied |
| Try again when the reply shows that the key was dropped | Each try would run the update. The call ends at once, as `outcome_unknown` |
