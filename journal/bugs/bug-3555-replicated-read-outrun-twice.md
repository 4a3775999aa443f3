# 3555: a replicated read's frame left a short window twice (open)

**Found by** the simulator, in seed 330030 at `8195cd2d`.

**How it showed.** A `replicated` read of nine calls with a deadline of 1 s was `unavailable`, though its groups were calm. `snapshot_window_ms` was 400, one group's blocks were 100 ms apart, and another group's clocks kept gaining, so that the cluster clock ran about half as fast again as real time.

**Cause,** in part. The read's first frame left the window after 357 ms, and its second after 351 ms more. The second run had paid for no new round, so `ReadTask.mayMoveOn` allowed no third, with 291 ms left.
What the second run waited for was not traced. `ReadTask`, `PaidRounds`, the fetches and the checker were the same as in 0.6.0, so nothing points to a new fault, but that is not ruled out.

**Fix.** None was tried. The default window is 25 times as long.
