# 3434: A secret of several words was stored, and good replies were changed

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `secret-of-several-words-is-stored`, the key in `Key <key> 42` reached a row, and each `42` in a good reply became asterisks.
- **Cause.** `SecretMask` hid only the last word, wherever it stood.
- **Fix.** It hides all that follows a scheme, and each word or parameter's value of 8 characters or more. If the whole secret is shorter than that, it is hidden only where it stands as a word of its own.
- **Test.** `OutsideClientTest.eachLongPartOfASecretIsHiddenAndNoShortOne`.
- **Cost.** A long part that is no secret, such as an account's number, is hidden too. Nothing tells the two apart.
- **What the fix had missed.** A tester of it (a model) found a first word of letters, and a value between `&` signs, in callbacks (`parts-of-a-secret-reach-the-callback`). Both are now hidden, and `OutsideClientTest.eachLongPart…` has them.
