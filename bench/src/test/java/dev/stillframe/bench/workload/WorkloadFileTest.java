package dev.stillframe.bench.workload;

import static dev.stillframe.bench.Workloads.SMALL;
import static dev.stillframe.bench.Workloads.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.cluster.ClusterException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
    private static Workload shipped(String name) {
        return WorkloadFile.read(Path.of("../workloads", name + ".toml"));
    }

    @ParameterizedTest
    @CsvSource({
        "peak,120,0",
        "flat,120,0",
        "writes,120,0",
        "runaway,123,0",
        "faults,150,5",
        "bad-day,420,8",
        "soak,3600,238",
        "recovery,410,16",
        "rejoin,130,2",
        "stalls,240,0"
    })
    void readsTheShippedFiles(String name, int seconds, int faults) {
        assertThat(shipped(name).seconds()).isEqualTo(seconds);
        assertThat(shipped(name).faults()).hasSize(faults);
    }

    @Test
    void omittedFieldsCarryOver() {
        Phase drain = shipped("runaway").phases().get(2);
        assertThat(drain.pages()).isEqualTo(1);
        assertThat(drain.goals().good()).isEqualTo(0.4);
        assertThat(drain.traffic().runaway()).isEqualTo(0.05);
    }

    @Test
    void takesCrlfAndAByteOrderMark() {
        assertThat(parse("\uFEFF" + SMALL.replace("\n", "\r\n"))).isEqualTo(parse(SMALL));
    }

    @Test
    void randomFaultsFollowTheSeedAndKeepTheirPace() {
        Workload soak = shipped("soak");
        assertThat(soak.faults())
                .isEqualTo(shipped("soak").faults())
                .isNotEqualTo(soak.withSeed(1).faults());
        assertThat(soak.faults()).allMatch(fault -> fault.drawn() && fault.atS() + fault.forS() < 3600);
        assertThat(soak.faults().stream().map(Fault::kind).distinct()).hasSize(6);
        assertThat(soak.lasting(120).faults()).isEqualTo(soak.faults().subList(0, 6));
    }

    @Test
    void aShorterRunKeepsItsFaultsInPlace() {
        Workload brief = shipped("faults").lasting(30);
        assertThat(brief.seconds()).isEqualTo(30);
        assertThat(brief.faults().get(1)).isEqualTo(new Fault(8, 2, Fault.Kind.KILL, Fault.Who.LEADER, "auth", 0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            seed = 1         | sede = 1          | test.toml: unknown key 'sede'
            seed = 1         | seed = 1.5        | seed must be a whole number
            seed = 1         | seed = = 1        | test.toml: line 1 is not TOML
            seed = 1         | seed =\u00A01     | seed =<U+00A0>1
            users = 100      | users = 0         | data: users must be a number from 1 to
            seconds = 2      | seconds = 2.5     | phase 1: seconds must be a whole number
            good = 0.9       | # none            | phase 1: good is missing
            good = 0.9       | good = "most"     | good must be a number from 0 to 1, not "most"
            good = 0.9       | good = nan        | good must be a number from 0 to 1
            user_skew = 0.5  | user_skew = 2.1   | user_skew must be a number from 0 to 2
            items = [9, 16]  | items = [16, 9]   | items must be [lo, hi]
            home = 1         | house = 1         | page_mix: unknown key 'house'
            [[phase]]        | [phase]           | write each phase as [[phase]]
            """)
    void namesTheMistake(String right, String mistaken, String message) {
        assertThatThrownBy(() -> parse(SMALL.replace(right, mistaken)))
                .isInstanceOf(ClusterException.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            kind = "melt"  | fault 1: kind must be one of kill, pause, lag, partition
            kind = "lag"   | fault 1: lag_ms is missing
            kind = "lossy" | fault 1: percent is missing
            kind = "roll"  | fault 1: kind = "roll" takes no who
            """)
    void namesTheMistakeInAFault(String kind, String message) {
        String fault = "[[fault]]\nat_s = 1\nfor_s = 1\nwho = \"leader\"\ngroup = \"all\"\n" + kind;
        assertThatThrownBy(() -> parse(SMALL + fault)).hasMessageContaining(message);
    }
}
