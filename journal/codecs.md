# Codecs

## The problem

A Quillmarket page decodes about 70 rows, hands about 170 arguments and results from one method to another, and writes
about 6 KB of JSON. The whole page may cost 400 µs of CPU, so the aim for this work was 30. All 84 JVMs of the benchmark
load the application at once and compile it separately, so load and JIT time count too.

## Reaching a record's fields

A codec is a tree of small objects, one for each type, and the same few loops serve every record. What differs between
records is how a field is read and the constructor called. Commit 1ccb6a0 has four ways behind a system property.

`PageBenchmark` does one page's work on 15 record types. These are medians of 9 fresh JVMs each, with the best in
brackets, on Temurin 25 with the serial collector and a shared 32-core AMD EPYC machine at a load of about 8.

| Way | Load and first page, ms of CPU | Next 40,000 pages, ms of CPU | JIT, ms | Warm: decode, µs | Isolate and weigh, µs | JSON, µs | Sum |
|---|---|---|---|---|---|---|---|
| `Field.get` and `Constructor.newInstance` | 440 (370) | 3,160 (2,370) | 1,358 | 8.3 (5.6) | 17.7 (10.0) | 16.3 (9.2) | 42.3 (24.8) |
| A method handle for each field | 500 (480) | 2,930 (2,340) | 1,511 | 7.8 (5.5) | 14.7 (8.8) | 14.0 (8.7) | 36.5 (23.0) |
| One handle tree for each record (`tableSwitch`) | 550 (510) | 2,810 (2,320) | 1,416 | 8.0 (5.2) | 14.1 (8.8) | 13.0 (8.3) | 35.1 (22.3) |
| A hidden class for each record, from ASM | 570 (500) | 2,710 (2,270) | 1,414 | 7.5 (5.1) | 12.6 (8.2) | 12.7 (8.1) | 32.8 (21.4) |

An earlier round of 5 JVMs each gave warm sums of 35.6, 35.7, 32.5 and 31.6 µs.

**The hidden class stays.** It had the lowest sum in both rounds, by 3 to 9 µs a page against reflection, and costs no
more to compile. It takes about 130 ms more to load, which a node at peak earns back within about a minute. Some of
that is loading ASM, which a node needs anyway to instrument the application.

**A wrong guess:** reflection was expected to be several times slower. It is 13 to 29% slower, which is less than the
spread between runs on this machine. Generating each record's whole reader and writer was not built. It would multiply
the code that every JVM compiles, and compiling the shared loops already takes 1.4 s, as much as 40,000 warm pages.

The hidden class calls constant method handles and does not touch the fields itself. A nestmate could, but defining one
needs a full-privilege lookup from inside the application's loader, and planting one there would weaken the sandbox.

## The stored form

These were settled by argument, not by measurement.

| Question | Chosen | Set aside |
|---|---|---|
| How is a field identified? | A 24-bit hash of its name and type. With the length, that is 4 bytes for each field that is not at its default | By position: smaller, but a field could only be added at the end. By a schema number in each row: smaller, but every reader, a proof's verifier too, would need the history of schemas |
| How is an unknown field skipped? | Every value starts with its length, which also marks null | Wire types, as in Protocol Buffers: up to a byte less for each number, but several cases in each container |
| Strings | CESU-8, which keeps lone surrogates and sorts as `String` does | UTF-8 turns a lone surrogate into `?`, so a remote callee would see another string than a local one. Refusing them means scanning every string at every call |
| Order of sets and maps | Their own if they have one, or else sorted | Always sorted loses a ranking in a `LinkedHashMap`. Always as iterated lets hash order into the state |
| Enums in keys | By ordinal, and deployment allows new constants only at the end | By name survives any addition, but a range scan would silently run in alphabetical order |

The type is part of the tag because deployment compares only two versions. Without it, a field that one version removed
and a later one added with another type would pick up the old bytes.

## Isolation

One walk checks a value, weighs it and copies what is mutable. A record of scalars needs no walk to be isolated. A list
that a codec made remembers its weight and depth, so it is walked once however often it is passed on.

The walk stops at 64 MiB of weight. Without that, 60 records that each hold the next one twice would take 2^60 steps.

A constructor such as `items = new ArrayList<>(items)` undoes the copy, and would put a mutable list into a row that
readers share. The JVM lets nothing but the constructor set a record's fields, so the codec looks at what the
constructor stored, and refuses a mutable collection.

## Generated readers and writers

Once a page ran in one place, the codecs were a fifth of it, and the choice above to share loops was worth testing again.
`PageBenchmark` now uses Quillmarket's own shapes: 108 keys and rows, 171 values admitted, and 6.3 KB of JSON. These are the
best of three JVMs with a node's flags, in µs. The machine was busy, and the worst of three is up to twice the best.

| | Parse | Keys | Decode | Admit | JSON | First 40,000 pages, ms of CPU |
|---|--:|--:|--:|--:|--:|--:|
| Shared loops and Jackson's generator (`5b61dd7`) | 0.6 | 2.1 | 7.5 | 5.0 | 10.4 | 2,520 |
| Generated readers, and JSON straight into bytes | 0.6 | 2.0 | 5.4 | 4.6 | 4.2 | 1,860 |
| And lists admitted by their items' bounds | 0.7 | 2.3 | 6.2 | 3.2 | 4.5 | 1,920 |

The last row changes only admitting, so its other columns show the noise.

- **JSON** gained most. A record's names and commas are constants of its generated code, written eight bytes at a time, and text is
  checked for escapes eight bytes at a time. `JsonOutputTest` holds the bytes to Jackson's.
- **A wrong guess:** generated readers were expected to halve decoding, and gave a quarter. What is left is mostly allocating the
  strings, boxes and records. The fear that more generated code would slow the warm-up was wrong too.
- **A list** whose items pass as they are is no longer walked field by field. It keeps a bound in place of its exact weight and depth.
- **Not built:** a parser of our own, and generated key encoders. In a reader's profile parsing is 1% and writing keys is 2.6%.

## Long text, and what did not help

Builds ran in turn in one JVM, every hundred pages, which repeats within 1%. A page is 9 listings of random values.

| Change to `JsonOutput` | A page's JSON, of 6.1 µs on a busy machine | A text of 96 KB with line breaks |
|---|--:|--:|
| Copying text while it is checked, and going on by words after an escape (**kept**) | With the next, −2% | 352 → 124 µs |
| Lost: numbers without a branch, in "Write numbers, text and an answer's last fields with fewer steps" (`70b580a1`) | −3%, and +1% for all against the start in another run | |
| Not kept: stores through `Unsafe` | −9% | |
| Not built: no copy into an array, as if written into TLS's buffer (an upper bound) | −6% | |

The last would tie an answer to a socket's buffer while its frame is judged, and while replies before it are owed. What remains is about 300 names and 230 numbers at 10 ns each.

To measure a long text was 41% of a read of a value of 90 KB on a real reader, though alone the same loop takes 0.2 ns a character. A loop without branches over
an array took 0.9, since the JIT did not vectorise it. The JDK's own copy and comparison take 0.5 alone, and brought the real share to 6%.
