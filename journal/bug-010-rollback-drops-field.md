# Bug 10: after a rollback, the older version's write dropped the newer one's field

Found by an earlier tester (a model).

## How it showed

v2 added `credit`, and 500 was stored. After a rollback, one login wrote the row again, and v2 then read 0.

## Cause

An update decoded a row into its own record, and wrote back only the fields that it knew.

## Fix

An update carries the fields that it does not know (`UnknownFields`). They go with a record that is stored or sent as it was read,
and stay in a row, field or map key whose record is made anew. A list's item that is made anew keeps them only if it is equal to
one old item, and the list has only gained, only lost or only reordered items.

Everything else used to be guessed from the values, which was wrong (bugs 143 to 146). Now `HiddenValues` counts the hidden values
that an update takes from rows and from its message, and those that it leaves. If one that a rollback hid is gone, and the update
has made any record of that type or of a sibling subtype, it is refused. [Bug 174](bug-174-kept-field-lost-beside-copy.md) adds
the case of a copy, and [bug 217](bug-217-kept-field-lost-beside-list-copy.md) states the whole rule.

A group that never ran the newer version, because its deployment was cut short, had no list of the hidden fields, and refused
nothing once a shard had moved there. A group now notes them when it agrees to a release. The list also lacked the fields of types
that only messages have.

A row that is deleted, and made again in a later update, has no hidden fields. That is what the application asked for: on real
processes, the same two calls leave the same row under the newer version, with no rollback. Keeping the fields for the key's next row
would give a deleted user's credit to whoever takes the name next. Refusing the delete would stop outboxes, sessions and carts, and
the deletes that free a full group.

What is left:

- A record that is made anew in an old one's place is taken for the same record. `new-record-inherits-field` shows that on real
  processes. Its old version has the same code for a change of mail, which must keep the credit, as for a new user, which must not.
  So only a refusal of every write to such a row could tell, and that would undo this fix.
- Until `stillframe upgrade` the fields are dropped as before, since replicas of 0.2.0 must reproduce each block.
- A record of another type takes nothing from one that is deleted, even in the same update.

## Test

`EvolvingTypesTest.aFieldOutlivesARollbackAndAnUpdate` and `andATimerAndAMessageThatTheOldVersionHandles` were seen to fail with
the carrying planted out. The first seven cases of `HiddenFieldsTest` were seen to fail with the guesses. The random seeds'
wallets changed a list's item in every login, and relied on the guess. They now do so in every third, which may be refused but
must lose nothing. `HiddenFieldsTest.aGroupThatNeverRanTheNewerVersionRefusesToo` and `soIsOneOfATypeThatNoTableHas` were seen to
fail without their fixes.

## Scripts

`rollback-drops-field` passes, with the credit kept. `remade-row-drops-field` demanded a credit that the newer version does not
keep either. It now compares a deleted, a remade and a changed row with and without the rollback, and passes.

## Cost

After a rollback, an update that changes or replaces a list's item, changes a subtype, or trades one row for another of its type
is a `service_error` if a hidden value would go. That lasts until the newer version or a new jar is deployed.
