# Running the checks side by side

## The problem

`./stillframe test` took 651 to 776 s on 32 cores. In one Maven build, each module's static checks and tests held up the modules that need its jar.
One run with timestamps showed the path. Other work shared the machine after the first minute, so it took 1,167 s, and it ended before the tests of the web pages.

| Seconds | What everything waited for | Idle cores |
|--:|---|--:|
| 0 to 123 | `core`: the formatter 13 s, Error Prone 62 s, tests 38 s | 8 to 15 |
| 123 to 484 | `simulator`, whose slowest class began last and ran alone for 181 s | 1 to 13 |
| 484 to 567 | The test kit, the examples and `cli` | 8 |
| 567 to 1,167 | The system tests, in an order that left slow classes to the end | 0 to 4 |

## Options

| Option | Verdict |
|---|---|
| **One build with no checks, and then five lanes** | The system tests began after 42 s, on a busier machine. The web pages' tests no longer cause a second build |
| More forks for the system tests | Not tried. They use real time, and two of 29 classes failed when the machine had seven runnable threads for each core |
| `mvn install`, and then a run for each module | It would write to the user's repository, where two checkouts would meet |

The lanes that use no real time run at a lower priority. `.ci/slowest-tests` names the classes that begin first. The whole has not been timed on a quiet machine.
