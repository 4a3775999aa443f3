# 2243: A key's limits were ignored, and messages quoted keys

Found by a tester of 0.5.0 (a model).

## How it showed

An admin key that was given `reads_only` by hand still made updates. The Java client quoted a key that had a byte order mark.
`call` blamed `admin.key` for an outage.

## Cause

Only `key add` checked the rights. The JDK quotes a header that it refuses. `call` asked for the nodes' status with a key that may not.

## Fix

`ClientKey` itself refuses such rights, and the file two names for one secret. Clients and commands check a key's characters before the JDK does,
and the messages of commands and routes leave out whatever looks like a key. Looking for a ready node needs no right.

## Test

`ClientKeysTest` and `KeyTextTest`. `EndedAccessTest.anOutageIsNotBlamedOnAKey`.
