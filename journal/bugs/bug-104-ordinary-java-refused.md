# Bug 104: `deploy` refused ordinary Java

Found by the tester of writing and changing an application (a model).

## How it showed

`getMessage` of a caught `DateTimeParseException` was not allowed, and `thenComparing` on a comparator of one's own was "malformed
bytecode". A few more cases were each seen once.

## Cause

`Members.resolve` did not look at the supertypes of a class that the list does not name. `Replacing` wanted the receiver's class
to be exactly its replacement's.

## Fix

Every exception of the JDK has the members of its listed supertypes, and an inherited method finds its replacement. The list gains
`DateTimeFormatter.parse` and `withResolverStyle`, `Matcher.replaceAll` and `replaceFirst` with a function, `Stream.builder` and
`Arrays.deepToString`. The manual gives the limit on a key's size.

Five of the cases seen once are unchanged. `BitSet` is refused, since one `set` can allocate 256 MiB that nothing counts. A hash
key that leads back to itself runs out of stack. A `NullPointerException` whose own message starts with "Cannot " gets the fixed
text, because replicas of 0.2.0 give it that. For the same reason an `equals` that uses `==` on itself, and `\)+` on a long text,
are still `over_budget` ([bug 169](bug-169-escaped-paren-splits-versions.md)).

## Test

`EverydayCallsTest`, whose ten cases of loading were seen to fail without the fix.

## Scripts

`ordinary-java-refused` failed before the fix. After it it passes, also with `CONTROL=1`.

## Cost

Nodes of 0.2.0 cannot load a jar that uses the new members, so it is refused until `stillframe upgrade`.
