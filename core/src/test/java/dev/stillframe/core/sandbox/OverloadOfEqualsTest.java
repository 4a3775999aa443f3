package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code ==} hides identity in a method that only has the name {@code equals}. */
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
            chain(60).equals(chain(60))                               # true  # true
            chain(60).equals(chain(61))                               # false # false
            """)
    void itComparesValuesUnlessAnEarlierReleaseMustAgree(String test, boolean now, boolean earlier)
            throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted(test));

        assertThat(platform.run("run", null)).isEqualTo(earlier);
        platform.allowance.hidingIdentity(true);
        assertThat(platform.run("run", null)).isEqualTo(now);
    }

    /** The steps are those of the code as release 0.2.0 rewrites it. */
    @Test
    void itsPriceIsUnchanged() throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted("Bare.equals(1, 2) || Safe.equals(1, 2)"));

        platform.run("run", null);

        assertThat(FakeContext.STEPS - platform.allowance.steps()).isEqualTo(60);
    }
}
