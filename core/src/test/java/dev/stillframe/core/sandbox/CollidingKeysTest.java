package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.codec.Version1;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** However service code comes by a hash container, it meets colliding keys in the order in which they were added. */
class CollidingKeysTest {
    private static final int KEYS = 40;
    private static final int SOUGHT = 30;

    private static final String HELPERS = """
            static final class Key implements Comparable<Key> {
                final int id; final List<String> calls;
                Key(int id, List<String> calls) { this.id = id; this.calls = calls; }
                @Override public int hashCode() { calls.add("hash"); return 7; }
                @Override public boolean equals(Object o) { calls.add("" + ((Key) o).id); return ((Key) o).id == id; }
                public int compareTo(Key o) { calls.add("compare"); return 0; }
            }
            static Key[] keys(List<String> calls) {
                return IntStream.range(0, %d).mapToObj(id -> new Key(id, calls)).toArray(Key[]::new);
            }
            static Map<Key, Key> map(Key[] all) { return Stream.of(all).collect(Collectors.toMap(k -> k, k -> k)); }
            static <T> T made(java.util.function.Function<List<Key>, T> maker, Key[] all) { return maker.apply(List.of(all)); }
            """.formatted(KEYS);

    /** What is made of {@code all}, as {@code c}, and how {@code key} is then sought in it. */
    private static final String WAYS = """
            new HashSet<>(List.of(all)) | c.contains(key)
            new LinkedHashSet<>(List.of(all)) | c.remove(key)
            new LinkedHashSet<>(List.of(all)).reversed() | c.add(key)
            made(HashSet::new, all) | c.contains(key)
            Set.of(all) | c.contains(key)
            Set.copyOf(List.of(all)) | c.contains(key)
            Stream.of(all).collect(Collectors.toSet()) | c.contains(key)
            Stream.of(all).collect(Collectors.toUnmodifiableSet()) | c.contains(key)
            Stream.of(all).collect(Collectors.toCollection(LinkedHashSet::new)) | c.contains(key)
            Stream.of(all).collect(Collectors.groupingBy(k -> k)) | c.get(key)
            Stream.of(all).collect(Collectors.toUnmodifiableMap(k -> k, k -> 1)) | c.get(key)
            Map.copyOf(map(all)) | c.get(key)
            Map.ofEntries(Stream.of(all).map(k -> Map.entry(k, 1)).toArray(Map.Entry[]::new)) | c.get(key)
            new HashMap<>(map(all)) | c.merge(key, key, (a, b) -> a)
            new LinkedHashMap<>(map(all)).reversed() | c.get(key)
            new LinkedHashMap<>(map(all)) | c.putFirst(key, key)
            map(all).keySet() | c.remove(key)
            Stream.of(all).collect(Collectors.toMap(k -> k, k -> 1)).entrySet() | c.remove(Map.entry(key, 1))
            Stream.of(all).collect(Collectors.toMap(k -> k, k -> 1)).entrySet() | c.contains(Map.entry(key, 1))
            Stream.of(all).map(k -> List.of(k, DayOfWeek.MONDAY)).collect(Collectors.toSet()) | c.contains(List.of(key, DayOfWeek.MONDAY))
            Stream.concat(Stream.of(all), Stream.of(key)).distinct().peek(k -> calls.clear()) | c.toList()
            """;

    @TestFactory
    Stream<DynamicTest> aLookupHashesOnceAndTriesTheKeysAsTheyWereAdded() throws InvalidApplication {
        List<String[]> ways = WAYS.lines().map(line -> line.split(" \\| ", 2)).toList();
        FakeContext platform = FakeContext.of(IntStream.range(0, ways.size())
                .mapToObj(i -> """
                        public static String m%d(Read cx) {
                            var calls = new ArrayList<String>(); Key[] all = keys(calls); var key = new Key(%d, calls);
                            var c = %s; calls.clear(); %s; return String.join(" ", calls);
                        }
                        """.formatted(i, SOUGHT, ways.get(i)[0], ways.get(i)[1]))
                .collect(Collectors.joining("", HELPERS, "")));
        String expected = IntStream.rangeClosed(0, SOUGHT)
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(" ", "hash ", ""));
        return IntStream.range(0, ways.size())
                .mapToObj(i -> dynamicTest(
                        String.join(" ", ways.get(i)),
                        () -> assertThat(platform.run("m" + i, null)).isEqualTo(expected)));
    }

    @Test
    void keysThatHaveOnlyTheirIdentitiesDoNotCollide() throws InvalidApplication {
        FakeContext platform = FakeContext.of("""
                static final class Node { @Override public boolean equals(Object o) { throw new AssertionError(); } }
                public static int count(Read cx) {
                    var seen = new HashSet<Object>();
                    for (int i = 0; i < 150_000; i++) { seen.add(new Node()); }
                    for (int i = 0; i < 20_000; i++) { seen.add(List.of(new Object(), 1)); }
                    return seen.size();
                }""");
        assertThat(platform.run("count", null)).isEqualTo(170_000);
    }

    /** With the JVM's identity hashes, about 14 of these lookups would meet a key of their hash. */
    @Test
    void anIdentityInsideAKeyMakesNoChanceCollision() throws InvalidApplication {
        FakeContext platform = FakeContext.of("""
                static final class Counter {
                    int calls;
                    @Override public int hashCode() { return 7; }
                    @Override public boolean equals(Object o) { calls++; return true; }
                }
                public static String calls(Read cx) {
                    var held = new Counter(); var sought = new Counter(); var last = new Object();
                    var set = new HashSet<Object>(); var map = new HashMap<Object, Integer>();
                    for (int i = 0; i < 100_000; i++) {
                        last = new Object(); var key = Map.entry(held, last); set.add(key); map.put(key, i);
                    }
                    for (int i = 0; i < 150_000; i++) {
                        var key = Map.entry(sought, new Object()); set.contains(key); map.get(key);
                    }
                    var key = Map.entry(held, last);
                    return sought.calls + " " + set.remove(key) + " " + map.remove(key);
                }""");
        assertThat(platform.run("calls", null)).isEqualTo("0 true 99999");
    }

    /** The JDK's tree follows an order that disagrees with {@code equals}, and so misses a key that is there. */
    @Test
    void aLogOfTheFirstReleaseStillUsesTheJdksTrees() throws InvalidApplication {
        FakeContext platform = FakeContext.of("""
                record Bid(int id, int price) implements Comparable<Bid> {
                    @Override public int hashCode() { return 7; }
                    @Override public boolean equals(Object o) { return o instanceof Bid bid && bid.id == id; }
                    public int compareTo(Bid o) { return Integer.compare(price, o.price); }
                }
                public static boolean has(Read cx) {
                    var bids = new HashSet<Bid>();
                    for (int i = 0; i < 40; i++) { bids.add(new Bid(i, i)); }
                    return bids.contains(new Bid(0, 99));
                }""");
        assertThat(Version1.replay(() -> platform.run("has", null))).isEqualTo(false);
        assertThat(platform.run("has", null)).isEqualTo(true);
    }
}
