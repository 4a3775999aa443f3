# Bug 2265: a range of UUIDs missed rows

Found by a tester of release 0.5.0 (a model), or while fixing what that tester found.

## How it showed

A scan from the nil UUID found 8 of 16 rows, and one up to the max UUID none.

## Cause

Keys sort as `UUID.compareTo` does, by signed halves, and RFC 9562 sorts by text. Texts have the same trouble beyond U+FFFF.

## Fix

`KeyRanges` refuses the ranges that were plainly written for the other order.

| Other option | Why not |
|---|---|
| Sort by text | It rewrites every stored key, and breaks programs that follow `compareTo` |
| Refuse every range on which the orders differ | That is every open range, so no program could page from its last key |
| Read nil as the least UUID | Paging past a row with the nil key would never end |
| Refuse every descending range | Programs compute such ranges, and rely on their being empty |

An open range from an ordinary UUID still follows Java's order, since it cannot be told from paging.

## Test

`MisleadingRangesTest`.

## Cost

A scan whose key has a UUID or a text takes its bounds apart.
