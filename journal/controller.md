# The controller

**The problem.** Until 0.5.0 a change of nodes was a program on the operator's machine. It kept its place in its copy of `cluster.toml`, so a killed
command left the cluster half way, and two copies had to be reconciled. The simulator could not run any of it, and only imitated it. Nothing could
repair a cluster with no operator, since nothing in the cluster knew how to change it.

## Who owns what

| State | Where it is | Who writes it |
|---|---|---|
| The membership in effect: topology, each node's address, zone and keys, and the `Signers` | Every node's `data/roster.toml` | The node, when it hears of a later one. Links carry it ahead of any batch |
| The wish, the epoch that is agreed next, and the seats that must become ready | One row of the first group, `Change` | A block, through `ChangeRow` |
| Who is ready, silent or settled | The leader's memory, `RollCall` | The controller. It is lost with the term, and asked for again |
| New nodes' keys and certificates | Their folders | The command, since `ca.key` is offline. The wish carries their public part, the `Enrolment` |
| The operator's `cluster.toml` | Any folder | It is a copy, which a command brings up to date from the nodes |

The row never says that an epoch is in effect. Only the nodes' own topologies do. So nodes serve while the first group is down, and a row that is lost
or comes back old cannot take an epoch back.

## The steps

The controller lives for one term of the first group's leader. Five times a second it reads the row and its node's topology, and works out one thing
to do. `Goal.next` gives the next topology from the present one, so nothing is counted.

| Step | What must hold first | After a crash here |
|---|---|---|
| A block takes the wish | It was checked for the present epoch. No other change has begun, unless this one undoes or redirects it | The command sends it again, and its id says that it is known |
| Prepare | Every node within reach has answered. A group retires or is written off. Old nodes of a move stop | The next leader prepares again. Any other wish may take this one's place |
| Agree: the row gets the next epoch | For votes: every group has settled, and all next voters are ready. For a move: the old disks are [evicted](evictions.md). For new nodes: a command is watching | No other epoch can have that number. The next leader goes on from the row |
| Announce: its own node takes the epoch | The same again, from newer answers. New readers run, and new groups are ready or have their first data | Either some node has stored it and spreads it, or the next leader announces it |
| Finish | The keys and votes that left have their last frame. New nodes are ready | The next leader finishes |

## The commands

`WishRun` states a wish and follows it, `Growth` checks what the operator asked for, and `Refresh` brings the folder's file up to date.

- **The file lists new readers and groups before their epoch begins,** with `unfinished_from`, because scripts start whatever it lists. It shows every other epoch only once some node has it.
- **A new node's `node.toml` is written only once its epoch is agreed.** A node tells its peers all that its file says, so until then its folder must not run.
- **`.change.wish` is the folder's memory.** Without it, a `group add` that was killed, finished by the cluster, and run again would add two groups.
- **A wish that has taken no step is made anew** when its command runs again, since its folders may be from before a rotation.
- **`replace` writes its file only after the first sibling has taken the successor,** and its dates travel with the roster. That removed `CatchUp` and `ReturnedMachines`. Two commands can still split the nodes between two successors, and the next `replace` retires both.
- **Dates merge by "what I have stands".** The smallest would undo an operator's repair of `signed_until`, and the largest would prolong a key.
- **Addresses have one number for the whole roster,** `addresses_of_epoch`. A file with the cluster's number is obeyed, edits and all. An older one is ignored, with a warning.

The product did not shrink. The `cluster` module lost 1,380 lines and gained 1,400, of which about 200 are `config`, `apply` and nodes' own files. `core` gained 1,800, and the server 260.
`ChangeLock` stays, since commands still write folders, and so do `TomlEdit` and `TomlLayout`, since the file keeps its comments.

## Invariants

1. **One epoch for each number.** An epoch is in the first group's log before any node, file or folder has it. A write of the row names the revision that it follows.
2. **Each step is safe by itself.** `Transition.whyUnsafe` has the rules. A wish that breaks one is refused, and `Change.agreeing` throws.
3. **Votes change only after every group has committed under the epoch before.**
4. **Epochs never go back.** A row that knows less than the node is *overtaken*, and ends. Before it agrees, the controller hears every node within reach, and any later epoch with them.
5. **No group loses a replica for a node that nobody will start.** Stopping a node, and agreeing on new ones, need a command that asked in the last 5 s.
6. **The group that announces an epoch is in it.** To remove the first group, its controller first copies the row to the next. Otherwise the only nodes that knew could all have exited.
7. **A node leaves only after one that stays has stored the epoch.**
8. **Silence is counted in rounds,** so a controller that was paused takes nobody for stopped.

If the first group loses its majority between agreeing and announcing, and the only node that has the epoch is out of reach, two epochs can get one
number. Nodes then refuse each other's rosters, and that node must be replaced. The commands of 0.5.0 had the same gap.

## Options that lost

| Option | Why not |
|---|---|
| The row holds the membership, and nodes follow it like a table | A node needs the list before it can ask for it, and a forced election would take it back |
| The command plans every epoch, and the cluster plays the list | Self-repair has no command. A replacement in the middle also spoils the later keys |
| `Member` and `Roster` move into `core` | They are hosts, ports and TOML, in 117 files. The controller needs only the topology and the dates, and passes the machines on unread |
| New nodes wait in a lobby until they are given a seat | It is a second kind of link. A new group must also run under its epoch before the others wait for its seals |
| The command reports that new nodes run | A killed command would stop the change. Instead a new node dials the first group, and its refused handshake is a *knock* |
| The controller asks new nodes over HTTP | Nodes need not reach each other's HTTP ports |
| A new group's first state travels to shared nodes, jars and all | Two leaders would send two states. The bare one has about 300 bytes, lies in the row, and the group copies the applications as after any missed deployment |
| `replace` goes through the controller, with a second path for emergencies | The path that matters most would run least. It always fences the old machine by its siblings, and the controller takes what its node has heard |

## What was checked

`ControllerTest` has 21 stories, one of which cuts the power at random moments of every kind of change. Each of 13 planted bugs fails one of them
(`-Dplanted='The controller.*'`). Random and market seeds run the real controller for readers, groups and sizes, with rival wishes.

## What went wrong

- **Two wishes displaced each other for ever** (8 of the first 65 seeds). Each command found its wish gone, and stated it again sooner than the controller could agree. A displaced wish is now told so.
- **A group that shrank to two could stop for good** (bug 2300; about 1 seed in 100, such as 4000026). As the commands had done, the controller told the nodes that leave first, and they exited. If a node that stays restarted before it had heard, it waited for one of them to elect, and no controller was left to tell it. They now only turn their clients away, and hear of the epoch from a node that has stored it. My first fix left them running, since a replica with no vote dials nobody. The simulator had assumed that it does, and `GrowthTest` found it.
- **Shrinking met no faults.** It waits 9 s for reads, which the imitation never did, and a storm lasts 7 s at most. A storm now goes on until a resizing ends, for up to 12 s.

## What remains

1. **Limits** are still in each host's file. The [client keys](keys-in-the-cluster.md) have moved into the cluster, though not through the row.
2. **A folder whose every listed node has left** needs `config --from`. Commands update any other stale file themselves.
3. **Zones** are done: see [zones and spares](zones-and-spares.md).
4. **So are spares.**
5. **A wish cannot simply be withdrawn.** A waiting `group remove` ends only when another wish takes its place.
6. **The simulator** has no addresses or generations, so `Roster`, `Refresh`, `replace` and knocks are tested only on real processes and in unit tests. Layouts, undoing, killed commands and the removal of the first group are in `ControllerTest`, and not in random seeds.
   An addition that the first group has forgotten is wished for again from the file (`WishRun.additionListedIn`). Only an upgrade tests that, in `old-copy-upgrades-amid-change`, and no lost majority does.
7. **Nothing is timed** on a quiet machine: neither a change under load, nor the roll call among 120 groups. A silent node costs each change 3 s, and so does each round of a layout.
