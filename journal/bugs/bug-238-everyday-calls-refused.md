# Bug 238: `deploy` refused everyday members of allowed classes

Found by the tester of the clients (a model).

## How it showed

`Stack.isEmpty`, `Matcher.appendReplacement`, `Pattern.splitAsStream`, `Objects.deepEquals` and others were refused, though the
manual allows strings, regular expressions and collections.

## Cause

They were not in `allowed.txt`. `Stack` fell back on the refusal of `Vector`. A value that is one of two collections has a type
such as `AbstractList`, which was not listed.

## Fix

A `Stack`, and a value of those abstract types, has the members of its interfaces, at their prices. The list gains
`Stack.search`, `elementAt`, `firstElement` and `lastElement`; `Matcher.appendReplacement` and `appendTail` for a `StringBuilder`;
`Pattern.splitAsStream`, `asPredicate` and `asMatchPredicate`; both `deepEquals`; `String.indent`; `StringJoiner.merge`;
`Deque.removeFirstOccurrence` and `removeLastOccurrence`; and `HexFormat.fromHexDigits`.

Three of the cases seen once are still refused. `WeekFields` and `TimeUnit` would be new classes, and the price of a set from
`Collections.newSetFromMap` was not worked out.

## Test

`EverydayMembersTest`, seen to fail without the fix. It also shows that the new members pay for their work.

## Scripts

`everyday-calls-refused` passes, also with `CONTROL=1`.

## Cost

Nodes of 0.2.0 cannot load a jar that uses the new members, so it is refused until `stillframe upgrade`.
