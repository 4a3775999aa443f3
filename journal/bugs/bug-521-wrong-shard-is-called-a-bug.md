# Bug 521: a client was not told that its call had looked in the wrong shard

Found by a tester (a model).

## How it showed

A call that used another shard's row told an ordinary key only that it "met a bug in a service".

## Cause

The message quoted the row's key, which may come from another row. So it was hidden, as an exception's message is.

## Fix

`WrongShard` begins the message with the method, the table and the remedy, all of which come from the code. Any key is shown that part. The row and the shards
follow, for the log and for keys that may ask for proofs. The code stays `service_error`: a new one would be unknown to every client, and `bad_request` would blame the caller.

## Tests

`CallRouteTest`, which also shows that an exception cannot pass for such a failure, and `keyed-scan-misses-rows`.
