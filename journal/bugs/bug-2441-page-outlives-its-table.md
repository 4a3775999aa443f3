# Bug 2441: a page with no token went on in a table that had been dropped and made again

## Cause

A page named its table, but only the table's changes told that it had been replaced.

## Fix

A replica gives such a page only if it has known the table, with one shape, since the frame of the page before. A page with a later token is not checked, since a follower gets that token from the changes, and must go on through new groups.

## Test

`CursorsTest.p9APageWithNoTokenNoticesThatItsTableWasMadeAgain`.
