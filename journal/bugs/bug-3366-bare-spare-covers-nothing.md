# 3366: A spare could cover only the machine that it ran on

- **How it showed.** A tester of self-repair (a model) ran the bare `spare add` that `status` advised. The spare landed on a voter's host, counted as ready, and could replace no lost machine (`bare-spare-can-replace-nothing`).
- **Cause.** The default hosts are those that have replicas, and a spare was said to cover the node beside it.
- **Fix.** In a cluster of several hosts, a spare that shares a host and covers no node elsewhere is refused. The advice names `--hosts`.
- **Test.** `ZonesTest.aSpareCoversNoNodeThatItWouldBeLostWith`.
