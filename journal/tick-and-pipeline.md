# The tick, and a hot leader's pipeline

Every figure is from four cores of AMD EPYC on a busy, shared machine, with TLS, a node for each replica, one reader apart, and every answer checked.

## The curve

Three groups of 3 played `updates.toml --scale 0.01 --rate 10000`, which is 1,000 updates a second, after 50 s of warm-up. These are single runs, from before the changes below.

| Interval | Voters' µs an update | A login's median, ms | A checkout's |
|---|--:|--:|--:|
| 5 ms | 2,190 | 8.2 | 14.5 |
| 10 ms | 1,300 | 12.7 | 18.0 |
| 20 ms | 1,164 | 21.1 | 34.6 |
