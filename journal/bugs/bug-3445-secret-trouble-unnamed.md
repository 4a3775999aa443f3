# 3445: A secret's trouble was unnamed, or called something else

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `secret-with-byte-order-mark-is-called-missing`, a file from Windows counted as absent. In `spoilt-signing-secret-goes-unreported`, a key in quotes stopped every webhook, and `status` had no warning.
- **Cause.** Reading a secret gave a value or nothing, and only a try parsed a signing secret.
- **Fix.** A secret's file is read like `client.key`, and an empty variable counts as not set. One judgement, with its reason, serves `status`, a try and `endpoint customer-secret`.
- **Test.** `OutsideClientTest.aSecretIsTakenAsWindowsSavesIt` and `aNodeSaysWhatIsWrongWithASecret`.
