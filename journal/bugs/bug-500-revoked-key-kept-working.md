# Bug 500: a revoked key kept working

Found by a tester (a model).

## How it showed

Nodes ran as their own user, and root ran `key revoke`. It succeeded, the key still made updates 6 s later, and `status` said healthy.

## Cause

The command replaced `cluster.toml` by a draft that belonged to root, which the nodes could not read. They kept their old keys, and said so only in
their logs. Every rewritten key and certificate lost its owner and its links in the same way, and no key command asked the nodes anything.

## Fix

[A change of keys counts once the nodes have taken it](../keys-are-confirmed.md), and a rewritten file keeps its owner.

## Tests

The scripts `sudo-revoke-leaves-key-alive` and `root-rotates-everything` fail on 0.3.0. `KeyChangeTest` has nodes with their own copy, a damaged
copy, a node that is down, and the revocation of the operator's own key. `TextFileTest` stops a write in place at every byte.
