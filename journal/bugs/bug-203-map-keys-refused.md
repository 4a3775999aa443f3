# Bug 203: nodes and the test kit refused map keys that nodes write

- **Found by** the tester of the fixes to the clients (a model). The nodes' part was in row 141.
- **How it showed.** A result with a key of 60,000 characters, or with half a surrogate pair in one, made the test kit throw. As an argument, the same
  map was `bad_request`.
- **Cause.** Jackson limits a name's length, and refuses the escape of half a pair in a name.
- **Fix.** `JsonInput` takes names of any length, and parses a text that has half a pair as characters, with the escapes undone. The test kit finds an
  answer's fields in a copy without them.
- **Test.** `MapKeysTest` and `SessionTest`, which failed without the fix. `AnyValues` no longer leaves such keys out. `testkit-cannot-read-keys` passes.
- **Cost.** One more pass over each argument. A text with half a pair must now be well-formed UTF-8 throughout.

Row 141 also had `status` with a revoked key calling a healthy cluster stuck. That was mended earlier: a node that turns the key away is
`unknown`, and the command names `admin.key`. `OldFoldersTest.aRevokedKeyMakesNoNodeLookDown` failed with that undone, and the script
`status-with-revoked-key` passes.
