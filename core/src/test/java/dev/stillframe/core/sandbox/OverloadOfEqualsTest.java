package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code ==} hides identity also in a method named {@code equals}. */
class OverloadOfEqualsTest {
    private static final String SERVICE = """
            static final class Bare { static boolean equals(Object a, Object b) { return a == b; } }
            static final class Safe { static boolean equals(Object a, Object b) { return a == b || (a != null && a.equals(b)); } }
            record Id(int n) { boolean equals(Id other) { return this == other; } }
            record Money(int cents) {
                static boolean equals(Money a, Money b) { return a == b || a.cents == b.cents; }
                @Override public boolean equals(Object o) { return o instanceof Money m && equals(this, m); }
            }
            record Name(String text) {
                @Override public boolean equals(Object o) { return o instanceof Name n && Bare.equals(text, n.text); }
            }
            record Link(Link next) {
                @Override public boolean equals(Object o) { return o instanceof Link l && Safe.equals(next, l.next); }
            }
            record Town(int id, List<Town> roads) {
                Town(int id) { this(id, new ArrayList<>()); roads.add(this); }
                boolean equals(Town other) { return this == other || id == other.id; }
                static boolean equals(Town a, Town b) {
                    if (a == b) { return true; }
                    return a != null && b != null && a.id == b.id;
                }
                static boolean equals(Town a, Town b, int mask) { return a != b ? (a.id & mask) == (b.id & mask) : true; }
            }
            static final class Wordy { static boolean equals(Object a, Object b) { if (a == b) { return true; } return false; } }
            static final class Wild { static boolean equals(Object a, Object b) { return a == b || "*".equals(b); } }
            record Token(int n) { @Override public boolean equals(Object o) { return this == o; } }
            record Ring(int id, List<Ring> next) { boolean equals(Ring other) { return this == other || id == other.id; } }
            static Ring ring() { var next = new ArrayList<Ring>(); next.add(new Ring(1, Collections.unmodifiableList(next))); return next.get(0); }
            record Order(List<Id> lines, String note, int id) { boolean equals(Order other) { return this == other || id == other.id; } }
            static boolean twins() {
                var orders = new ArrayList<Order>();
                for (int i = 0; i < 400; i++) orders.add(new Order(Stream.generate(() -> new Id(1)).limit(200).toList(), "x".repeat(9000) + i, i));
                int found = 0;
                for (Order a : orders) for (Order b : orders) if (a.equals(b)) found++;
                return found == 400;
            }
            record Node(int id, Node next) { boolean equals(Node other) { return this == other || id == other.id; } }
            static Node nodes() { Node node = null; for (int i = 0; i < 5000; i++) node = new Node(i, node); return node; }
            static Link chain(int n) { return n == 0 ? null : new Link(chain(n - 1)); }
            public static boolean run(Read cx) { return %s; }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            Bare.equals(new String("a"), "a")                         # true  # false
            Bare.equals(100_000, 100_000)                             # true  # false
            Bare.equals(List.of(1), List.of(1))                       # true  # false
            Bare.equals(new Money(1), new Money(1))                   # true  # false
            Bare.equals(new Name(new String("a")), new Name("a"))     # true  # false
            new Id(1).equals(new Id(1))                               # true  # false
            Bare.equals(new ArrayList<>(), new ArrayList<>())         # false # false
            Bare.equals(null, "a")                                    # false # false
            new Money(1).equals((Object) new Money(1))                # true  # true
            new Money(1).equals((Object) new Money(2))                # false # false
            new Town(1).equals(new Town(1))                           # true  # true
            new Town(1).equals(new Town(2))                           # false # false
            Town.equals(new Town(1), new Town(2))                     # false # false
            Town.equals(new Town(1), new Town(3), 1)                  # true  # true
            Wordy.equals(new Id(1), new Id(1))                        # true  # false
            Wild.equals(new String("a"), "a")                         # true  # false
            Wild.equals(100_000, 100_000)                             # true  # false
            Wild.equals(Map.of(1, List.of(new Id(1))), Map.of(1, List.of(new Id(1)))) # true # false
            Wild.equals(Map.of(1, List.of(new Id(1))), Map.of(1, List.of(new Id(2)))) # false # false
            Wild.equals(Map.of(1, 1), Map.of(2, 1))                   # false # false
            Wild.equals(List.of(1), List.of(1, 2))                    # false # false
            Wild.equals(List.of(1), Set.of(1))                        # false # false
            Wild.equals(List.of(1), new ArrayList<>(List.of(1)))      # false # false
            Wild.equals(Optional.of(1000), Optional.of(1000))         # true  # false
            Wild.equals(new Id(1), new Token(1))                      # false # false
            new Token(1).equals((Object) new Token(1))                # true  # false
            new Token(1).equals((Object) new Token(2))                # false # false
            ring().equals(ring())                                     # true  # true
            nodes().equals(nodes())                                   # true  # true
            twins()                                                   # true  # true
            chain(60).equals(chain(60))                               # true  # true
            chain(60).equals(chain(61))                               # false # false
            """)
    void itComparesValuesUnlessAnEarlierReleaseMustAgree(String test, boolean now, boolean earlier)
            throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted(test));

        assertThat(platform.run("run", null)).isEqualTo(now);
        platform.allowance.underOlderRules(true);
        assertThat(platform.run("run", null)).isEqualTo(earlier);
    }

    /** The steps are those of the code as release 0.2.0 rewrites it. */
    @Test
    void itsPriceIsUnchanged() throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted("Bare.equals(1, 2) || Safe.equals(1, 2)"));
        platform.allowance.underOlderRules(true);

        platform.run("run", null);

        assertThat(FakeContext.STEPS - platform.allowance.steps()).isEqualTo(60);
    }
}
