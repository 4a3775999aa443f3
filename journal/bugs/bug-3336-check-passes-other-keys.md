# 3336: `upgrade --check` passed keys that `upgrade` refused

- **Found by** a tester who upgraded by the manual (a model), in `check-passes-keys-that-upgrade-refuses`.
- **How it showed.** The hosts had a key that the operator's file lacked. The check found nothing, and `upgrade` refused once every node was paused.
- **Cause.** Only `upgrade` compared the keys, though the earlier release's nodes report theirs.
- **Fix.** Both use `Upgrade.whyOtherKeys`.
- **Test.** `UpgradeCheckTest`.
- **Cost.** None.
