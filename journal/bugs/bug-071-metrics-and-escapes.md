# Bug 71: a limited key saw other services in `/metrics`, and commands printed users' terminal escapes

Found by an earlier tester (a model).

## How it showed

A key for one service read every service's name and figures. `messages list` printed a user's escape sequences as they were.

## Cause

The metrics did not depend on the caller. Commands wrote what nodes told them straight to the terminal.

## Fix

`Reports.metrics` shows only the names that are open to the key. Every command but `node` writes both its streams through `PlainText`,
which escapes control characters.

## Test

`SecuredClusterTest` asks every path that needs no admin key with a limited one, and `PlainTextTest` covers the filter. Both were seen to
fail with their fix undone.

## Scripts

`metrics-other-services` and `terminal-escapes` pass.

## Cost

None.
