package dev.stillframe.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.app.TimeZonesTest;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeZoneProofTest {
    private static final String SOURCE = """
            @Application(name = "clock", services = Hours.class) class App {}
            @Service(name = "hours") class Hours {
                static final Table<Integer, Integer> SET = Table.of("set", Integer.class, Integer.class);
                static int hour() { return Instant.parse("2027-07-01T00:00:00Z").atZone(ZoneId.of("Europe/Berlin")).getHour(); }
                @Exposed public static void set(Update cx) { cx.put(SET, 0, hour()); }
                @Exposed public static List<Integer> both(Read cx) { return List.of(cx.get(SET, 0).orElseThrow(), hour()); }
            }
            """;

    @Test
    void eachProofIsCheckedByTheRulesOfItsOwnDeployment() throws IOException, InvalidProof {
        Map<String, byte[]> files = TestJars.classFiles(SOURCE);
        byte[] first = ApplicationJar.of(files);
        files.put("tzdb.dat", TimeZonesTest.rulesWithBerlinAs("Europe/London"));
        byte[] second = ApplicationJar.of(files);
        var shop = new Shop(3, 1);

        shop.cluster.deploy(first, 1);
        shop.update("hours", "set", "{}");
        byte[] before = Shop.bytes(shop.prove(0, "hours", "both", "{}"));
        shop.cluster.deploy(second, 1);
        byte[] after = Shop.bytes(shop.prove(0, "hours", "both", "{}"));

        Verifier verifier = shop.verifier(Shop.FIRST, first, second);
        assertThat(verifier.verify(before).result()).isEqualTo("[2,2]");
        assertThat(verifier.verify(after).result()).isEqualTo("[2,1]");
    }

    /** No node gives such an answer any more, so this one is made from another that has the same result. */
    @Test
    void aSavedProofWhoseReadParsedTheNameOfAZoneStillHolds() throws InvalidProof {
        byte[] jar = TestJars.compile("""
                @Application(name = "clock", services = Hours.class) class App {}
                @Service(name = "hours") class Hours {
                    @Exposed public static int hour(Read cx, boolean named) {
                        return named ? LocalTime.parse("10:30 CET", java.time.format.DateTimeFormatter.ofPattern("HH:mm z")).getHour() : 10;
                    }
                }
                """);
        var shop = new Shop(3, 1);
        shop.cluster.deploy(jar, 1);
        ObjectNode answer = shop.prove(0, "hours", "hour", "false");
        answer.withObject("/proof/call").put("argument", "true");

        assertThat(shop.verifier(Shop.FIRST, jar)
                        .verify(shop.signedByALiar(answer))
                        .result())
                .isEqualTo("10");
    }
}
