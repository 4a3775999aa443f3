# Bug 2441: a page with no token went on in a table that had been dropped and made again

## Cause

A page named its table, but only the table's changes told that it had been replaced.

## Fix

A replica gives such a page only if it has known the table, with one shape, since the frame of the page before.

A page with another token was at first not checked, since a follower gets that token from the changes, and must go on through new groups. It is checked now, and any group may vouch for the table,
since none is dropped while a group runs it. So a change of types that has reached only some groups may still pass. Such a change leaves the keys as they were, and the changes report it.

## Test

`CursorsTest.p9APageNoticesThatItsTableWasMadeAgain`, and `aPageWithANewerTokenGoesOnInAGroupThatWasAddedSince`.
