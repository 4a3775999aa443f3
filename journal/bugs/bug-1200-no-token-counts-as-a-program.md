# Bug 1200: a user who left their token out counted as a program

A cluster without TLS took a call with no key for a program's, also once it had a key for end users. Behind a proxy, any visitor could so reach every exposed method.

## Fix

A cluster is keyless only while it has neither TLS nor a key for users. `bench` then sends `client.key`. Refusing keys for users without TLS would have made the tutorial need a certificate that a browser trusts.

Revoking the last key for users makes such a cluster keyless again. [The manual](../../docs/call/users.md#name-your-issuer) says so.

## Test

The script `users/tokenless-calls-are-refused` fails without the fix.
