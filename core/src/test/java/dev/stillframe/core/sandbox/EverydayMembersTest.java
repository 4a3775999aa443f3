package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The everyday members of allowed classes load, and pay for their work. */
class EverydayMembersTest {
    private static final String SERVICE = """
            static java.util.regex.Pattern regex(String text) { return java.util.regex.Pattern.compile(text); }
            static Stack<String> stack() { var s = new Stack<String>(); s.push("a"); s.push("b"); return s; }
            static boolean yes() { return true; }
            %s
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '`', textBlock = """
            return stack().isEmpty();                                                                   # false
            var s = stack(); s.add("c"); s.remove(0); String all = s.get(0); for (String e : s) all += e; return all; # bbc
            return stack().search("a");                                                                 # 2
            return stack().lastElement();                                                               # b
            var list = yes() ? new ArrayList<String>() : new LinkedList<String>(); list.add("a"); return list.get(0); # a
            var map = yes() ? new HashMap<String, String>() : new TreeMap<String, String>(); map.put("a", "b"); return map.get("a"); # b
            var set = yes() ? new HashSet<String>() : new TreeSet<String>(); return set.add("a");       # true
            var m = regex("(a)").matcher("bab"); var b = new StringBuilder(); while (m.find()) m.appendReplacement(b, "$1$1"); return m.appendTail(b); # baab
            return regex(",").splitAsStream("a,,b,").toList();                                          # [a, , b]
            return regex("a").asPredicate().test("ab");                                                 # true
            return regex("a").asMatchPredicate().test("ab");                                            # false
            return Objects.deepEquals(new byte[1], new byte[1]);                                        # true
            return Arrays.deepEquals(new int[][] {{1}}, new int[][] {{2}});                             # false
            return "a".indent(2).length();                                                              # 4
            return new StringJoiner("-").add("a").merge(new StringJoiner("+").add("b").add("c"));       # a-b+c
            var d = new ArrayDeque<>(List.of(1, 2, 1)); d.removeFirstOccurrence(1); return d;           # [2, 1]
            var d = new LinkedList<>(List.of(1, 2, 1)); d.removeLastOccurrence(1); return d;            # [1, 2]
            return HexFormat.fromHexDigits("ff");                                                       # 255
            """)
    void itLoadsButNotOnNodesOfAnEarlierRelease(String body, String answer) throws InvalidApplication {
        Program program = load(body);

        assertThat(new FakeContext(program).run("run", null)).isEqualTo(answer);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return \"a\\n\".repeat(1000).indent(1_000_000);",
                "var j = new StringJoiner(\"\").add(\"a\"); for (int i = 0; i < 30; i++) j.merge(j); return 0;",
                "var m = regex(\".+\").matcher(\"a\".repeat(50_000)); m.find(); m.appendReplacement(new StringBuilder(), \"$0\".repeat(20_000)); return 0;",
                "return regex(\"(.*a){20}b\").asMatchPredicate().test(\"a\".repeat(60));",
                "return regex(\"(.*a){20}b\").splitAsStream(\"a\".repeat(60)).count();",
                "Object[] a = {null}, b = {null}; a[0] = a; b[0] = b; return Arrays.deepEquals(a, b);",
                "var s = stack(); for (int i = 0; i < 20_000; i++) { s.push(\"c\"); s.contains(\"d\"); } return 0;"
            })
    void itPaysForItsWork(String body) throws InvalidApplication {
        var platform = new FakeContext(load(body));

        platform.run("run", null);

        assertThat(platform.allowance.exceeded()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return stack().capacity();",
                "return stack().parallelStream().count();",
                "return new Vector<String>().isEmpty();",
                "return new AbstractList<String>() { public String get(int i) { return null; } public int size() { return 0; } };"
            })
    void itsNeighboursAreStillRefused(String body) {
        assertThatThrownBy(() -> load(body)).isInstanceOf(InvalidApplication.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"asPredicate", "asMatchPredicate"})
    void aPredicateMayBeAConstant(String maker) throws InvalidApplication {
        FakeContext platform = FakeContext.of(SERVICE.formatted("""
                static final java.util.function.Predicate<String> IS_A = regex("a").%s();
                public static boolean run(Read cx) { return IS_A.test("a"); }
                """.formatted(maker)));

        assertThat(platform.run("run", null)).isEqualTo(true);
    }

    private static Program load(String body) throws InvalidApplication {
        String members =
                "static Object value() { " + body + " } public static String run(Read cx) { return \"\" + value(); }";
        return Program.load(TestJars.service(SERVICE.formatted(members)), 1);
    }
}
