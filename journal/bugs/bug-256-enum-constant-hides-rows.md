# Bug 256: a deployment changed what a shard key is made of, and rows were no longer found

Found by the tester of forced elections (a model).

## How it showed

A constructor took the shard key from a field of an enum constant, which the next version changed. Most of six balances of 100 read 0.

## Cause

`deploy` followed the code that the constructor calls, but not the code behind the values that it is given. So it missed enum constants,
the constructors of components (left by bug 209), and whatever the JDK calls, such as `toString`. It also took `a + b + a` for `a + b + b`,
and did not compare reads at all.

## Fix

A key is one of two kinds. A `Formula` is a straight line of operations on strings and numbers, and is compared as an expression. For any
other, `Listing` also takes each record and enum that the constructor's arguments can hold:

- For a component that the code reads, what that record's constructor makes of it.
- For an enum that it looks into, each constant's initializer. A version may add constants, unless the code could notice.
- If the JDK is given any object, every method of those records, the generated ones too. `Callbacks` lists the calls that only pass one on.

Reads are compared like updates.

[Bug 209](bug-209-retry-after-component-shard-key.md) compares rollbacks too, and methods that return after a version without them.

## Test

`AlteredShardKeysTest.norMayAnythingThatItIsMadeOfChange`, all of whose 18 cases were seen to fail without the fix.
`whatItIsNotMadeOfMay` shows what is still taken. `ReroutedRetriesTest` relied on changes that were not seen, and now makes them by rollbacks.

## Scripts

`enum-constant-hides-rows` passes by the refusal, also with `HOW=valueOf` and `CONTROL=1`. So do those of bugs 55, 177, 209, 214, 243 and 244.

## Cost

More versions need a method with a new name: those that change a read's shard key, an enum that such a constructor looks into, or a record
that it may print, hash or compare.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
