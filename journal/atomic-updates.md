# Atomic updates by loans of rows

## The problem

Reads saw one real state, but an application could not keep that state valid across shards. In a trial of 0.3.0, two moves made a ring of folders in 42 of 50 races,
and the sum of all credits was wrong in 335 of 345 reads during transfers. The aims were 10,000 transfers a second on 6 groups of 3, and 1,000 at a Zipf exponent of 1.5.

The second aim decides the design. At that exponent, 62% of transfers touch one account. A lock that is held for two rounds of consensus, about 20 ms, lets 50 a second through.

## What was considered

Only the last was built. The others were ruled out by argument.

| Design | Why, or why not |
|---|---|
| Two-phase commit with intents: each group runs its own part | Each update locks for itself, so a hot row takes 50 a second. Each call that returns a result costs a block. An abort must be undone in every group |
| Optimistic runs at a frame, validated at the commit | The same locks, and all but one update of a hot row lose each round |
| All groups commit at one stamp, so that reads need no change | A group could seal nothing later until it knew the outcome. A dead decider would stop all of its reads |
| One group orders or runs all such updates | No deadlock, but its loss stops them all, and so does its capacity |
| **Lend the rows to the group where the update begins** | The update runs whole, in one block, by the code that runs any update. Its receipt and its messages need nothing new. Any number of updates share one loan |

## The rule

A **lender** records in its state that a row or a range is lent, and sends its rows. A shared loan keeps all writers out. An exclusive one is of one row, and keeps out
the lender's reading updates too. The **borrower** writes a row's new value into its own state, as an **amendment**, in the block of the update. That block is the commit.
It then gives the loan back with the value, and deletes the amendment once the lender has it.

**At any frame, a row's value is its amendment if it is lent and has one, and otherwise its owner's.** The four steps have rising stamps: the loan, the commit, the return and the deletion.
So every frame shows all of an update or none, and the order of stamps is a serial order.

| Rule | Without it |
|---|---|
| A grant leaves as a reply does, once it is certified and its stamp is stored | A fresh read of the lender alone could take a frame from before the loan, and miss an acknowledged update. This is what the register adds to a design for cuts |
| Only the leader that asked may use a loan. That right is in its memory, and nowhere else | Its successor would need a record of every loan. Now it simply gives back whatever it is reminded of |
| A loan is given back by a block, and the lender is told once that is certified | A deposed leader could give back its successor's loan, or a value that never commits |
| A loan is named by its request **and its stamp** | A late copy of a request is granted again, and finds the old amendment |
| Grants and returns wait for a round of the timekeepers, as messages do | A row could show before something that was acknowledged before its update was sent. This one is by argument only |
| The older update goes first. A lender recalls a loan in its name, and the borrower keeps it only for one that is older still | Deadlock. To give a loan up costs nothing, since no update is ever half done |
| An update that waits for a silent group holds nothing else | One dead group would hold up rows that it never touched |

A crash between any two steps leaves at most a loan and an amendment in two states. The lender recalls each loan every 100 ms, and a borrower sends each amendment until it is taken.
That also settles a restored backup and a forced election, with no code of their own.

| Feature | What it does |
|---|---|
| Reads and proofs | An exclusive loan is a *mark* in a table of its own. Reads of the services that `cx.update` names look there, and then in the borrower. Both are ordinary rows to stores, fetches and proofs |
| Followers | The borrower files an amendment as a change of the lender's table. The lender says which groups have borrowed, and their changes must be in the answer |
| Moves and reshardings | A frozen shard lends nothing, and its last rows are copied once no loan is out |
| Deployments | Only equal releases lend to each other. A group calls its loans in before it raises a fence, and before it activates. In between, a loan is usable only behind the same fence |

An update finds out what it needs by running. A missing row seems absent, and the run goes on, so that one round asks for all. Three things can make each run need other rows. Its ids are
therefore set aside at the first. It [keeps its time](bugs/bug-951-time-of-atomic-updates.md) if its rows depend on that. If it strays all the same, younger updates leave what it has read alone.

## The model

`atomic-updates-model.py` has three groups with skewed clocks, a register, lost, late and repeated messages, and deposed leaders that go on for a while. It lends single rows, and leaves out eras, ranges and changes of shape.

| `check SEEDS VARIANT` | Seeds that fail |
|---|--:|
| As designed | **0 of 400** |
| `reads_unlocked`, `plain_ignores_loans`, `reader_ignores_loans` | 73, 94 and 100 of 100 |
| `grant_uncertified`, `grant_unstored`, `return_uncertified` | 100, 100 and 40 of 100 |
| `commit_below_loan`, `return_below_commit`, `loan_by_number` | 93, 9 and 1 of 100 |
| `never_yields` | 42 of 100, all stuck |

With `time 1000 1.5` it gave a median of 32 ms and a p99 of 168, which is close to what the real cluster then did.

## What was measured

Six groups of 3 ran as 18 processes without TLS, with the Java client, on one machine with 32 cores of AMD EPYC. PostgreSQL 18 ran there in turn. Each cell has three runs of 6 s, in their order.
The machine's cores waited 33, 72 and 18 s for their host during our three runs of 104 s, which is the likely cause of the spread.

    java -cp 'dist/lib/*' examples/studio/Transfers.java URLS 1000000 6 1500 5000 10000 10000 10000 1000:1.5 20000:1.5 20000 -50 50
    examples/studio/postgres.sh 6 1 64 256 4:1.5 16:1.5 64:1.5

| Offered, among a million members | Served a second | Median, ms | p99, ms |
|---|--:|--:|--:|
| 10,000, the second of three such rounds | All | 65, 36, 34 | **149**, 58, 51 |
| 20,000 | All | 69, 73, 65 | 148, 155, 105 |
| 1,000 at an exponent of 1.5 | All | 63, 33, 30 | 316, 133, 121 |
| 20,000 at that exponent | 11,800, 9,457, 16,370 | 1,867, 2,262, 500 | 3,796, 4,142, 1,156 |
| 50 | All | 9.1, none, 7.6 | |
| 50 plain updates | All | 6.2, 5.2, 4.4 | |
| PostgreSQL, its best number of clients | 22,292, 14,880, 20,687 | A mean of 3, 17, 3 | |
| The same at an exponent of 1.5 | 1,546, 1,236, 1,229 | A mean of 3 | |

No transfer failed. The runs ran out of time before a round of 40,000 and before their check of the balances, so neither was done at this size. The client kept at most 4,000 calls open.

Later, the same 6 groups of 3 ran as three shared nodes, on four cores of a busy machine that also ran the client. These are two runs among a million members, and both ended with their check of 20,000 balances right.

| Offered a second | Served | Median, ms | p99, ms |
|---|--:|--:|--:|
| 3,000, twice | All | 20, 18 | 80, 43 |
| 5,000 | All | 64 | 116 |
| 1,000 at an exponent of 1.5, twice | All | 16, 17 | 51, 62 |
| 50, where a plain update took 4.3 ms | All | 8.6 | 16 |
| 10,000, three times | 6,349, 3,938, 3,541 | 2,333, 285, 1,630 | 4,518, 10,251, 10,242 |

The last row is past what those cores can do. In two of its rounds, 581 and 500 calls failed and had to be repeated. Why less was served than at first is not known.

## What a read pays

A read made 20,000 random `get`s among 100,000 rows, none of them lent. These are medians of two runs each, in turn, on four cores of a busy machine.

| ns for a `get` | In a service that `cx.update` reaches | In another, in the same run |
|---|--:|--:|
| Each looks for its mark | 574, 601 | 273, 370 |
| A lane scans a busy table's marks into a filter, once for each frame | 357, 471 | 266, 379 |

## A wrong guess

A leader took an update that it had not attempted for four blocks to have ended, and gave its rows back. But large rows fill a block with two updates, so it kept
borrowing the same rows. In `p12-atomic/large-rows-on-small-heaps`, 800 updates then took 2,686 loans, and 571 ran into their deadlines. Now only blocks with room count, and an update that finds
no room for its rows is refused. That made 466 loans and 65 deadlines, and 114 succeeded, as many as with plain updates. Each is one run on four busy cores.

## What is not solved

- **A forced election can tear an update** that only the lost replicas had. No design can keep both halves then, so the operator is [told which rows](bugs/bug-890-torn-rows.md).
- **A callee cannot send messages or set timers.** A shard's queues lie in its group. To send from the first shard instead would silently break the order between two shards.
- **Two leaders that cannot reach each other** cannot lend, even if other links would do.
- **A follower hears of a borrowed row's change twice.** Its copy is exact all the same.
- **A read that meets a mark leaves compiled code.** That cost has not been measured.
- A shared loan goes back at once. To keep it for a moment would let an update that checks a permission commit in one block.
