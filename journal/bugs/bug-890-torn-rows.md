# Bug 890: a forced election tears atomic updates, and nothing says which

A group that loses its last blocks loses its part of the [atomic updates](../atomic-updates.md) in them. Their other writes survive, and the operator had to check every row.

| Option | Why, or why not |
|---|---|
| Undo the surviving part | Later updates have built on it |
| Keep a record of each borrowed row in the state | It would survive restarts, but every atomic update would pay more writes and deletes for a rare disaster |
| Search the other groups' logs | They are cut at each checkpoint, which goes on while the group is down |
| **Each replica notes, in memory, the rows that cross to each other group** | Chosen, and the only one built. Nothing new is stored or sent, and a block with no loan is not read again |

**The rule.** A changed row may be torn if its loan began or ended in the lost time. If both came before, the group has kept its part. If the loan outlasts that time, it is settled as after any crash.
`LoanHistory` takes those stamps from the marks and amendments of certified blocks. `stillframe torn` asks the group for its lost times, and every other group for its rows.
A replica says whether it has seen and kept all of that time, and the command fails unless one in each group has.

**What is left.** The update stays torn. A replica does not see the loans that were open at the checkpoint from which it started. It vouches only for times from 10 s after that, so it can miss a row whose loan an earlier outage kept open for longer.
What the history costs an atomic update was not measured.

**Tests.** `AtomicUpdateTest.theOtherGroupsNameTheRowsOfTheUpdatesThatAForcedElectionTore` has a planted bug. In `p12-atomic/torn-rows-are-named`, 11 of 40 transfers were torn on real processes, and the command named exactly their rows.
