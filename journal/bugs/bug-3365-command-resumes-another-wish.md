# 3365: A command took an earlier, different wish for its own

- **How it showed.** A tester of the controller (a model) interrupted `spare add`. A later one for another host reported success, and added nothing (`later-spare-add-adds-nothing`). A tester who followed the manual (a model) saw the same with the next release's `upgrade` (`later-upgrade-raises-nothing`).
- **Cause.** A wish was resumed by the name of its command, which has neither hosts, count nor version.
- **Fix.** An addition is resumed only if it brought as many nodes to those hosts, and they still are what it made them. An upgrade is resumed only for the same version, and checks what the nodes report.
- **Test.** `AdditionsTest.anInterruptedAdditionStandsInOnlyForAnEqualOne`. Only the script covers `upgrade`, since that takes two later releases.
