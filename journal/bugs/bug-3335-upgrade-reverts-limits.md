# 3335: The steps of an upgrade put the hosts' limits back

- **Found by** a tester who upgraded by the manual (a model), in `upgrade-reverts-hosts-limits`.
- **How it showed.** Limits had been raised on the hosts, and not in the operator's folder. `upgrade` said to copy that file to every host, and after the next restart a stored row could not be updated.
- **Cause.** It compared the file's keys with the nodes', and not its limits.
- **Fix.** A waiting node reports its limits. `upgrade` refuses a file with a figure that fewer nodes have than another, and names the figures to set.
- **Test.** `UpgradeTest.andTheLimitsOfMostNodes`, in `cluster`.
- **Cost.** The refusal comes during the pause, since nodes before 0.6.0 do not tell `--check` their limits. The remedy is an edit of the operator's file.
