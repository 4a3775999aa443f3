# Time zones that every replica agrees on

**The problem.** `ZoneId.of` was refused, since each JDK has its own edition of the rules. An issue tracker's job at "02:00 in Berlin" was therefore an hour off for half the year.

## The rule

A jar's zones follow from its bytes alone, and service code never holds a zone that has the JDK's rules.

## Where the rules lie

Only the choices in bold were built.

| Option | Verdict |
|---|---|
| **`tzdb.dat` in the jar** | The jar's hash is already the version, so deployments, rollbacks, backups and proofs need no new format. The file is the JDK's own, 100 KiB, so a build needs no tool |
| **For a jar without it, one edition that is fixed for ever** | A jar made by hand, or posted with curl, just works. It goes stale, so `deploy` says that it is in use |
| `deploy` adds the file | The deployed jar would differ from the user's. A rollback or a proof would then fail on a machine with another JDK |
| A row beside the jar | Every proof would have to carry it, and the feed too |
| The edition of the running Stillframe | An upgrade would change what a saved proof computes |

## How a `ZoneId` gets them

| Option | Verdict |
|---|---|
| A `ZoneRulesProvider` | It cannot replace a name that the JDK has, and it is global. With names such as `Europe/Berlin~hash`, every way to print a zone needs a rewrite, and a parse depends on what else the JVM has loaded |
| `--add-opens java.base/java.time` | Every JVM that runs the test kit or the verifier would need the flag |
| Our own `ZonedDateTime` | Hundreds of methods |
| **The JDK's `ZoneRegion`, made through `ReflectionFactory`** | A real `ZoneId` with its real name, and nothing global. It relies on a private constructor, which JDK 25 has. If a later JDK lacks it, `TimeZonesTest` fails, and so does the load of such a jar |

`Zones` finds the calling application by walking the stack, so no rewrite was needed. On a busy machine, `ZoneId.of` with a conversion takes 1.35 µs, and the conversion alone 68 ns
(the best of eight rounds). Reading the file takes 18 ms, or 86 ms in a cold JVM, and only a jar that names a zone pays that. The built-in file is Temurin 25.0.3's, made from IANA's public data.

## What a formatter recognises

A `DateTimeFormatter` finds zones by the JDK's list of names. A zone that it finds is refused or dropped, but the list decides whether the parse succeeds ([bug 3533](bugs/bug-3533-parse-depends-on-jdks-zones.md)).

| Option | Verdict |
|---|---|
| **Hide the names that the built-in edition lacks** | No result changes on a JDK with the same names, so it needs no cluster version, and saved proofs hold |
| Refuse a parse that has found a new name | An older JDK fails at another place, or finds a shorter name, and code can catch the error and read it |
| Refuse every formatter that can parse a zone | `ISO_DATE_TIME` is one, and is in common use |
| Replace the JDK's provider of zones | It takes a flag on every JVM that runs the test kit or the verifier |
| **For `z` and `v`, refuse the parse in updates from version 7 on** | Their names come from the JDK's locale data, which can also lose names, so hiding does not do |
| Have it throw in reads too | Code can catch that, so a read's answer would depend on the release, and a proof would need a new format |
| **Refuse such a read whole** | No answer, so no proof. A verifier still parses the names, for the proofs that 0.6.0 wrote |
| **Refuse a new jar whose static initializers parse one** | An accepted jar must load with the constants that it had, so it stays, and a rollback to it is allowed |
| Load an accepted jar only on a JDK with the built-in edition's names | Each quarter's JDK would stop its groups |

## What stays

- A jar that 0.6.0 accepted can have constants from a parse with `z` or `v`, and a proof that 0.6.0 wrote can rest on one. Both depend on the JDK's locale data, until the jar is replaced. No release can change what they compute. `accepted-jar-has-its-jdks-constants` shows it.
- A JDK that lacked one of the 2026a edition's names would still differ.
- The audit of ways to a zone found [bug 2940](bugs/bug-2940-zone-through-offset-class.md).
