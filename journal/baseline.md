# The baseline, and main against it

`f2387b8` is the first commit on which the main job ran. It was meant to serve 2,000 pages a second on 12 groups of 7
processes, with a p99 under 300 ms and no wrong answer. **It did. `28482a1` has about a quarter of its p99**, for a sixth less
CPU and 1.8 times the memory, and met the goal of 30 ms on that layout in two runs of three.

In each comparison the two commits took turns on a virtual machine with 32 AMD EPYC cores, 126 GiB and JDK 25.0.3, which
ran nothing else but the generator. Each run had a new cluster. No request failed. *Wait* is how long the host kept the
machine's cores waiting during the whole run, in core-seconds.

## 0.6.0 against the baseline

The command is that of the next section.

| Commit, three runs each | p50, ms | p99, ms | A login's median, ms | CPU a page, ms | Peak memory, GiB | Wait |
|---|---|---|---|---|---|---|
| `f2387b8` | 13, 12, 9.8 | 103, 147, 74 | 18, 20, 16 | 11.3, 11.1, 11.1 | 20 | 1, 8, 2 |
| `2bb4c8fa` | 0.49, 0.47, 0.42 | 3.1, 3.1, 3.4 | 7.9, 7.8, 7.6 | 1.40, 1.24, 1.21 | 17 to 18 | 0, 0, 0 |

**A page takes a ninth of the CPU, and its p99 is a thirtieth.** None had a wrong answer or an election. The new build passed the file's rules three times, and the baseline never. The short warm-up counts against the baseline, whose first seconds were its worst.

## 0.4.0 against the baseline

```sh
./stillframe bench workloads/peak.toml --rate 2000 --scale 0.1 --warmup 25 --seconds 10
```

| Commit, three runs each | p99, ms | A login's median, ms | CPU a page, ms | Peak memory, GiB | Wait |
|---|---|---|---|---|---|
| `f2387b8` | 243, 324, 352 | 77, 135, 134 | 11.1, 11.8, 11.6 | 27, 20, 20 | 69, 86, 118 |
| `f688990b` | 3.3, 5.5, 4.7 | 8, 10, 14 | 1.7, 2.3, 1.6 | 19 to 20 | 1, 30, 11 |

None had a wrong answer. The short warm-up and the busy host both count against the baseline, whose best median p99 below is 81 ms. `f688990b` had 1, 3 and 0 elections with no fault, which were not examined.

## With readers, against 0.1.0

```sh
./stillframe bench workloads/peak.toml --groups 6 --replicas 3 --rate 20000 --scale 0.1 --warmup 30 --seconds 15
```

| Commit, three runs each | p50, ms | p99, ms | Updates' p99, ms | CPU a page, µs | Bytes between nodes, a page | Peak memory, GB | Wait |
|---|---|---|---|---|---|---|---|
| `5b61dd7` | 7.4, 6.8, 6.6 | 20.7, 18.2, 17.3 | 34, 30, 29 | 522, 495, 483 | 1,593, 1,590, 1,574 | 10.5, 10.4, 10.4 | 76, 2, 7 |
| `83591d1c` | 0.56, 0.58, 0.55 | 2.8, 2.9, 2.8 | 45, 45, 45 | 364, 370, 350 | 194, 194, 194 | 10.6, 10.5, 10.5 | 3, 2, 1 |

All six passed the file's rules, with no wrong answer. The p99 fell to under a sixth, and CPU by 26%. **Updates' p99 is half as high again.**
The defaults make two followers the readers, with 32 cores' worth of lanes for 6 cores' work, [which is dear](peers.md#the-fifth-comparison-with-readers).
`83591d1c` was not run against `f2387b8`. The sections below are older.

## Against the baseline

```sh
./stillframe bench workloads/peak.toml --rate 2000 --scale 0.1 --warmup 40 --seconds 20
```

| Commit, three runs each | p50, ms | p99, ms | Updates' p99, ms | CPU a page, ms | Peak memory, GiB | Wait |
|---|---|---|---|---|---|---|
| `f2387b8` | 30, 6.6, 15 | 143, 73, 87 | 174, 86, 111 | 10.0, 10.3, 10.6 | 29, 20, 20 | 415, 3, 41 |
| `28482a1` | 4.5, 3.1, 3.0 | 32, 19, 20 | 40, 29, 29 | 9.1, 8.5, 8.4 | 35, 35, 35 | 56, 4, 5 |

None had a wrong answer. The host again took more from the baseline. Before that, on another machine:

| Run | Commit | p50, ms | p99, ms | Worst second's p99, ms | Updates' p99, ms | CPU a page, µs | Peak memory, GB | Wrong | Wait |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `f2387b8` | 29.8 | 156 | 208 | 203 | 9,783 | 32.3 | 0 | 489 |
| 2 | `381686e` | 7.2 | 37.6 | 55 | 52 | 10,120 | 36.0 | 0 | 149 |
| 3 | `f2387b8` | 32.3 | 129 | 163 | 178 | 9,698 | 21.6 | 0 | 249 |
| 4 | `381686e` | 9.3 | 40.2 | 48 | 58 | 10,088 | 36.2 | 0 | 184 |
| 5 | `f2387b8` | 22.1 | 123 | 163 | 163 | 10,228 | 21.5 | 0 | 113 |
| 6 | `381686e` | 6.2 | 31.4 | 42 | 47 | 10,130 | 36.3 | 0 | 67 |
| Median | `f2387b8` | 29.8 | 129 | 163 | 178 | 9,783 | 21.6 | | 249 |
| Median | `381686e` | 7.2 | 37.6 | 48 | 52 | 10,120 | 36.2 | | 149 |

Every run fails the file's rule of 30 ms. **The host was busy**, and took more from the baseline in each pair, so the ratio
of 3.4 may flatter `381686e`. On a quieter host, [below](#the-earlier-comparison), the baseline's median p99 was 81 ms, which is
2.2 times the 37.6 here.

## Against `e6bc0b3`

```sh
./stillframe bench workloads/peak.toml --groups 6 --replicas 3 --rate 20000 --scale 0.1 --warmup 40 --seconds 20
```

| Run | Commit | p50, ms | p99, ms | Worst second's p99, ms | Updates' p99, ms | CPU a page, µs | Peak memory, GB | Wrong | Wait |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `e6bc0b3` | 16.6 | 54.3 | 78 | 71 | 565 | 10.6 | 0 | 91 |
| 2 | `381686e` | 8.1 | 18.8 | 24 | 29 | 543 | 10.6 | 0 | 4 |
| 3 | `e6bc0b3` | 14.5 | 30.5 | 35 | 54 | 523 | 10.5 | 0 | 3 |
| 4 | `381686e` | 7.7 | 17.8 | 20 | 28 | 526 | 10.6 | 0 | 1 |
| 5 | `e6bc0b3` | 14.4 | 30.2 | 34 | 54 | 516 | 10.5 | 0 | 3 |
| 6 | `381686e` | 7.8 | 18.2 | 23 | 29 | 534 | 10.6 | 0 | 6 |
| Median | `e6bc0b3` | 14.5 | 30.5 | 35 | 54 | 523 | 10.5 | | 3 |
| Median | `381686e` | 7.8 | 18.2 | 23 | 29 | 534 | 10.6 | | 4 |

**`381686e` passed every rule of the file in all three runs, and `e6bc0b3` in none.** The p99 is 40% lower. CPU for a page
and memory have not improved. Both had the heaps of 430 MB that `bench` chooses.

## The earlier comparison

`38564de` was no faster than the baseline, by the first command. Each cell has the three runs in order. None had a wrong answer.

| Commit | p50, ms | p99, ms | Worst second's p99, ms | Updates' p99, ms | CPU a page, ms | Peak memory, GB | Wait |
|---|---|---|---|---|---|---|---|
| `f2387b8` | 15.0, 6.1, 5.2 | 87, 81, 72 | 134, 140, 104 | 124, 99, 82 | 10.5, 10.4, 10.3 | 30, 21, 21 | 128, 1, 1 |
| `38564de` | 17.0, 9.2, 7.3 | 91, 92, 91 | 120, 132, 152 | 119, 105, 109 | 10.7, 10.9, 10.9 | 38, 38, 38 | 41, 1, 1 |

## What these runs do not show

The CPU figure at 12x7 is not the cost of one more page. The cluster took 20 to 23 cores, and on `95ddf28` it took about the
same at [10,000 and at 30,000 pages a second](peers.md#the-first-comparison). So at this rate nearly all of it is overhead.
The likely parts are paced turns that carry almost nothing, and 84 JVMs that are still compiling or have only the quick
compiler. No profile was taken.

The collector changed from G1 to ZGC after the baseline, which probably explains the memory. Each commit ran with its own
flags and its own generator, and these runs do not separate one change from another.
