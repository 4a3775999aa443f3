package dev.stillframe.core.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.sandbox.guest.ZoneTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class TimeZonesTest {
    private static final String SERVICE = """
            static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");
            static final Instant JULY = Instant.parse("2027-07-01T00:00:00Z");
            static java.time.format.DateTimeFormatter format(String pattern) { return java.time.format.DateTimeFormatter.ofPattern(pattern); }
            @Exposed public static String run(Read cx) {
                try { return "" + (%s); } catch (RuntimeException e) { return e.getMessage(); }
            }
            """;

    private static final Set<String> LATER_ZONES = Set.of("Europe/Ytopia", "Europe/BerlinYard", "Europe/Ber");

    @BeforeAll
    static void teachThisJdkLaterZones() {
        ZoneRulesProvider.registerProvider(new ZoneRulesProvider() {
            @Override
            protected Set<String> provideZoneIds() {
                return LATER_ZONES;
            }

            @Override
            protected ZoneRules provideRules(String id, boolean forCaching) {
                return ZoneOffset.UTC.getRules();
            }

            @Override
            protected NavigableMap<String, ZoneRules> provideVersions(String id) {
                return new TreeMap<>();
            }
        });
    }

    /** This JDK's rules, in which two zones with names of one length have changed places. */
    public static byte[] rulesWithBerlinAs(String other) throws IOException {
        return new String(rulesOfThisJdk(), ISO_8859_1)
                .replace("Europe/Berlin", "Europe/------")
                .replace(other, "Europe/Berlin")
                .replace("Europe/------", other)
                .getBytes(ISO_8859_1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            JULY.atZone(BERLIN)                                           | 2027-07-01T02:00+02:00[Europe/Berlin]
            LocalDateTime.parse("2027-03-28T02:30").atZone(BERLIN)        | 2027-03-28T03:30+02:00[Europe/Berlin]
            BERLIN.getRules().nextTransition(JULY).getInstant()           | 2027-10-31T01:00:00Z
            BERLIN == Stream.of("Europe/Berlin").map(ZoneId::of).toList().getFirst() | true
            List.of(ZoneId.of("UTC"), ZoneId.of("GMT+2"), ZoneId.of("Z")) | [UTC, GMT+02:00, Z]
            ZoneId.of("Mars/Olympus")                                     | no time zone has this name
            format("HH 'z' VV").withZone(BERLIN).format(JULY)             | 02 z Europe/Berlin
            format("HH z")                                                | the names that z and v print differ between JDKs; use VV or XXX
            LocalTime.parse("10:30 Europe/Berlin", format("HH:mm VV"))    | 10:30
            format("VV").parse("Europe/Berlin")                           | a time zone's name is not allowed; use an offset
            ZoneId.getAvailableZoneIds().iterator().next()                | Africa/Abidjan
            """)
    void aJarWithoutRulesHasTheBuiltInOnes(String expression, String answer) throws InvalidApplication {
        Program program = Program.load(TestJars.service(SERVICE.formatted(expression)), 1);

        assertThat(run(program)).isEqualTo(answer);
        assertThat(program.editionOfZones()).startsWith("2026a, built in");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            JULY.atZone(BERLIN)
            JULY.atZone(ZoneOffset.of("B", Map.of("B", "Europe/Berlin")))
            ZonedDateTime.parse("2027-07-01T00:00Z[Europe/Berlin]")
            ZonedDateTime.parse("2027-07-01 01", format("uuuu-MM-dd HH").withZone(BERLIN))
            ZonedDateTime.from(JULY.atZone(BERLIN)).plusYears(1).minusYears(1)
            """)
    void everyWayToAZoneHasTheJarsRulesAndNotTheJdks(String expression) throws Exception {
        Program program = loadWith(rulesWithBerlinAs("Europe/London"), SERVICE.formatted(expression));

        assertThat(run(program)).isEqualTo("2027-07-01T01:00+01:00[Europe/Berlin]");
        assertThat(program.editionOfZones()).endsWith("from the jar");
    }

    /** This JDK is made to know some names, and no JDK knows their twins, which have an X for the Y. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            LocalDateTime.parse("2027-07-01T00:00Z[Europe/Ytopia]", java.time.format.DateTimeFormatter.ISO_DATE_TIME)
            OffsetDateTime.parse("2027-07-01T00:00Z[Europe/Ytopia]", java.time.format.DateTimeFormatter.ISO_ZONED_DATE_TIME)
            OffsetTime.parse("Europe/Ytopia 10:30Z", format("VV HH:mmXXX"))
            LocalDate.parse("Europe/Ytopia and no date", format("VV uuuu-MM-dd"))
            LocalTime.parse("10:30 Europe/BerlinYard", format("HH:mm VV"))
            ((BiFunction<String, java.time.format.DateTimeFormatter, Year>) Year::parse).apply("2027 Europe/Ytopia", format("uuuu VV"))
            YearMonth.parse("2027-07 Europe/Ytopia", format("uuuu-MM 'Europe/Ytopia'"))
            MonthDay.parse("07-01 Europe/Ytopia", format("MM-dd[ VV]"))
            format("VV").parse("Europe/Ytopia")
            ZonedDateTime.parse("2027-07-01 01 Europe/Ytopia", format("uuuu-MM-dd HH VV"))
            """)
    void aNameThatOnlyThisJdkKnowsParsesAsOnAJdkWithoutIt(String expression) throws InvalidApplication {
        String twin = expression.replace("Ytopia", "Xtopia").replace("Yard", "Xard");

        Object known = run(Program.load(TestJars.service(SERVICE.formatted(expression)), 1));
        Object unknown = run(Program.load(TestJars.service(SERVICE.formatted(twin)), 1));

        assertThat(known)
                .isEqualTo(unknown.toString().replace("Xtopia", "Ytopia").replace("Xard", "Yard"));
    }

    @Test
    void everyZoneOfAJdksFileIsReadAsThatJdkDoes() throws Exception {
        Program program = loadWith(
                rulesOfThisJdk(),
                SERVICE.formatted(
                        "ZoneId.getAvailableZoneIds().stream().map(id -> id + ZoneId.of(id).getRules().hashCode()).toList()"));

        assertThat(run(program))
                .isEqualTo(new TreeSet<>(ZoneId.getAvailableZoneIds())
                        .stream()
                                .filter(id -> !LATER_ZONES.contains(id))
                                .map(id -> id + ZoneId.of(id).getRules().hashCode())
                                .toList()
                                .toString());
    }

    /** Deployed jars and saved proofs rely on them. */
    @Test
    void theBuiltInRulesNeverChange() {
        assertThat(ZoneTable.builtIn().hash())
                .isEqualTo("36cf71e63ce2816fe4456e9195e6c27fa7c9cd431c89ba762eba394ec2c7a1e3");
    }

    @Test
    void damagedRulesAreRefusedOnlyIfTheJarNamesAZone() throws Exception {
        byte[] rules = rulesOfThisJdk();
        for (byte[] damaged : new byte[][] {{}, {1, 2, 3}, Arrays.copyOf(rules, 50_000), new byte[1 << 20]}) {
            assertThatThrownBy(() -> loadWith(damaged, SERVICE.formatted("BERLIN")))
                    .hasMessageContaining("is not a copy of a JDK's lib/tzdb.dat");
        }
        assertThat(run(loadWith(new byte[1], """
                        @Exposed public static String run(Read cx) {
                            return java.time.format.DateTimeFormatter.ofPattern("z").format(Instant.EPOCH.atZone(ZoneOffset.UTC));
                        }
                        """))).isEqualTo("Z");
    }

    private static Object run(Program program) {
        return new FakeContext(program).run("run", null);
    }

    private static Program loadWith(byte[] rules, String members) throws InvalidApplication {
        Map<String, byte[]> files = TestJars.classFiles(
                "@Application(name = \"shop\", services = Shop.class) @Service(name = \"shop\") class Shop { " + members
                        + "}");
        files.put(ZoneTable.FILE, rules);
        return Program.load(ApplicationJar.of(files), 1);
    }

    private static byte[] rulesOfThisJdk() throws IOException {
        return Files.readAllBytes(Path.of(System.getProperty("java.home"), "lib", ZoneTable.FILE));
    }
}
