# 3476: Exported changes hid what a constructor had cut

- **Found by** a tester of archives, backups and rows (a model).
- **How it showed.** Of eight damaged rows, four had no change, and four had the cut value as `old` (`changes-hide-constructors-damage`).
- **Cause.** Both values were decoded by the bad version, whose constructor cut the old one too.
- **Fix.** `StoredJson` prints a value from its bytes, and runs no constructor. A refusal across such deployments would have left no way to mend the rows.
- **Test.** `OperatorsExportTest.changesShowWhatABadConstructorHasCut` failed without the fix. `CodecPropertiesTest` holds the printer to the ordinary one.
- **Cost.** `old` no longer has a default that only a constructor gives.
