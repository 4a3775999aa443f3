# 1368: A cluster that was restored with TLS refused the retry of an update that had run

- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** An update ran in a cluster without keys. After a final backup and `restore --tls`, its retry got `bad_request` with every key of the new cluster.
- **Cause.** A kept reply goes only to a caller of the same name, which was `anonymous`. The new cluster takes no call without a key, and had no key of that name.
- **Fix.** Such a `restore` also writes `anonymous.key`, and says what it is for. To give those replies to any key would break the rule that one caller never gets another's.
- **Test.** `FinalBackupTest` was seen to fail without the fix, and to pass with it.
- **Cost.** One more key, with the rights of `client.key`. A backup of 0.4.0 does not say whether its cluster had TLS, so it may get that key needlessly.
