# One revision for the endpoints

**The problem.** Each group had its own row of endpoints, and a command told them one by one. Four scripts showed groups that differed for good, a secret that went to a
former URL, and calls that were charged after they had been called off (bugs 3440 to 3443).

## The rules

1. Only the first group changes the list. It numbers each change with its block's stamp, or the next number if that is higher.
2. Any group takes a whole list whose revision is higher than its own. `Endpoints.store` asserts that none goes back.
3. The first group's leader offers its list until each group has it, and the others offer theirs to it. A group that has lost updates takes the newest before it rejoins.
4. A call stores the revision that added its endpoint. It waits in a group that is behind that, and fails in one where the name is gone or was added again.

## Options

| Who orders the changes | Verdict |
|---|---|
| The command, which reads each group's revision and sends the next | Two commands draw the same number, and a command that dies leaves the groups apart |
| Any group, with the latest change of each endpoint winning | It needs no group in particular. But it needs a tombstone for each removed name, and a rule for ties |
| The first group, for the whole list | Chosen. One number says who is behind |

| How a removal reaches waiting calls | Verdict |
|---|---|
| Calls that were made before the time of the removal fail | Groups' times differ, and a group makes calls until it hears of the removal |
| Calls are queued by their endpoint's name and birth | Chosen. A leader reads only the head of each queue, as before |

## What it costs

- While the first group is down or quarantined, `set`, `remove` and `resume` fail. `pause` fails too, but the other groups obey it until the next revision, since it is how an operator stops calls.
- A change reaches a group within its leader's next turn after 0.1 s. Each new leader makes one offer, and the first group's one to each group.
- Before cluster version 7, a command still tells each group. Groups that differ at the upgrade take the first group's list at the next change.
