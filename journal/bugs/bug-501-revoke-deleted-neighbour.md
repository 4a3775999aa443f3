# Bug 501: `key revoke` deleted the key above it too

Found by a tester (a model).

## How it showed

An operator kept a key's former table above it as a comment. Revoking that key also removed the key before it.

## Cause

The command split the file at lines that begin with `[`, and removed every piece that held the key's hash. The comment was part of the piece before.
Changes of nodes found their tables in a like way, and dropped comments.

## Fix

`TomlEdit` finds tables by their parsed names, changes only the entries that differ, and [checks the result by parsing](../keys-are-confirmed.md).
Every edit of `cluster.toml` goes through it.

## Tests

The script `revoke-deletes-neighbour-key` fails on 0.3.0. `ClusterFileEditTest` makes each kind of edit in eight styles of file, among them inline
tables, quoted names and a file saved on Windows.
