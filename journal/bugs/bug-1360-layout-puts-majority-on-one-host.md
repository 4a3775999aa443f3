# 1360: A change of layout put a group's majority on one host

- **Found by** a tester of 0.4.0 (a model). The manual admitted it.
- **How it showed.** `layout shared` spread two groups from three hosts over four. Between two rounds one host held two of a group's three replicas, and its loss cost five acknowledged updates.
- **Cause.** `Newcomers` ranked hosts by load before it asked whether they held a replica of the same groups, and nothing checked the result. `group add`, `replicas` and `replace` also took any hosts unasked, and shrinking from five replicas on three hosts could leave two of three on one.
- **Fix.** `HostSpread` owns one rule: no step makes the loss of one host worse for a group. It prefers hosts that keep the rule, and every epoch and every replacement is checked against it. `ChangePlan` first goes through all the steps of `replicas`, and searches for an order of the rounds of `layout`. `--allow-same-host` is the operator's consent.
- **Test.** `HostSpreadTest`, which was seen to fail with the old ranking and no check, and to pass with the fix. The script `changes-keep-replicas-apart` runs the four commands.
- **Cost.** Some changes now need a spare host or the flag, such as from separate nodes on four hosts to shared nodes on three. Between three and five replicas on three hosts, one host still holds two of four votes for a moment, which can stop the group but loses nothing.
