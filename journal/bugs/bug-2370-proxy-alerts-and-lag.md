# 2370 to 2373: The manual's nginx file, the alerts, and a lag of 57 years

Found by a tester (a model) of 0.5.0.

| | How it showed | Cause | Fix | Test |
|--:|---|---|---|---|
| 2370 | A user's token of 10 KB passed a node, and failed behind the manual's nginx file | nginx allows a header 8 KiB by default, and a node 16 | `large_client_header_buffers` | `ProxyTest` sends 12 KB through that file |
| 2371 | Behind a second nginx, a watch got no answer | The first nginx obeys `X-Accel-Buffering` and drops it | `proxy_pass_header` | Only the tester's script, which is not in the project |
| 2372 | With every node down, no critical alert fired | Every critical rule needed some node's metrics | A rule for the absence of all nodes | `ObservabilityTest.anOutageOfEveryNodeIsCritical` |
| 2373 | `status` gave a restarted reader a lag of 57 years | Its stamp was 0. Commands also took the cluster clock from the stamp plus the lag, so the lag could not simply change | A seat with no stamp lags by the time since its start, and its status has the clock as a field of its own | `FaultyReaderTest.aReaderThatHasHeardNobodyLagsByTheTimeSinceItsStart` |

The tester's four scripts failed on 0.5.0 and pass now.
