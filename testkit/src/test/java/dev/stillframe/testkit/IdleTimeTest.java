package dev.stillframe.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleTimeTest {
    @Application(
            name = "guardroom",
            services = {Passes.class, Guard.class})
    static final class Guardroom {}

    @Service(name = "passes")
    static final class Passes {
        record Pass(Instant at) {}

        /** With its twentieth, a pass is gone after 157.5 minutes. */
        static final Table<Integer, Pass> PASSES =
                Table.of("passes", Integer.class, Pass.class).expiring("at", Duration.ofMinutes(150));

        @Exposed
        public static void issue(Update cx, int id) {
            cx.put(PASSES, id, new Pass(cx.now()));
        }

        public static boolean has(Read cx, int id) {
            return cx.get(PASSES, id).isPresent();
        }
    }

    @Service(name = "guard")
    static final class Guard {
        record Round(long lateMs, boolean sawPass) {}

        static final Table<Instant, Round> ROUNDS = Table.of("rounds", Instant.class, Round.class);

        @Exposed
        public static void plan(Update cx) {
            Instant due = cx.now().plusSeconds(3_600);
            var _ = cx.sendAt(due, Guard::walk, due);
        }

        public static void walk(Update cx, Instant due) {
            cx.put(ROUNDS, due, new Round(Duration.between(due, cx.now()).toMillis(), cx.call(Passes::has, 1)));
            plan(cx);
        }

        @Exposed
        public static List<Round> rounds(Read cx) {
            return cx.scan(ROUNDS, null, null, 100).stream().map(Row::value).toList();
        }

        @Exposed
        public static Instant time(Read cx) {
            return cx.now();
        }
    }

    @Test
    void timersAndExpiryKeepTheirTimesWhileIdleHoursAreSkipped() {
        for (int seed = 0; seed < Integer.getInteger("seeds", 8); seed++) {
            TestCluster cluster = TestCluster.builder(Guardroom.class)
                    .replicas(seed % 4 == 3 ? 1 : 3)
                    .readersApart(seed % 3)
                    .seed(seed)
                    .start();
            cluster.update(Passes::issue, 1);
            cluster.update(Guard::plan);
            Instant start = cluster.read(Guard::time);
            if (seed % 4 == 1) {
                cluster.groupOf("guard").leader().crash();
            } else if (seed % 4 == 2) {
                cluster.groupOf("passes").leader().isolate();
            }

            cluster.advance(Duration.ofMinutes(361));

            List<Guard.Round> rounds = cluster.read(Guard::rounds);
            assertThat(rounds).extracting(Guard.Round::sawPass).containsExactly(true, true, false, false, false, false);
            assertThat(rounds).allSatisfy(round -> assertThat(round.lateMs()).isBetween(0L, 250L));
            assertThat(Duration.between(start, cluster.read(Guard::time))
                            .minusMinutes(361)
                            .abs())
                    .isLessThan(Duration.ofSeconds(5));
            assertThat(cluster.groupOf("guard").leader().height())
                    .as("an idle group makes several blocks a second")
                    .isLessThan(3_600);
        }
    }

    @Test
    void aCallThatWasStartedRunsBeforeAYearIsSkipped() {
        TestCluster cluster = TestCluster.builder(Bank.class).start();
        cluster.groupOf("fees").leader().pause();
        var started = cluster.startUpdate(Bank.Fees::setFeeIn, 86_400);

        cluster.advance(Duration.ofDays(365));

        started.get();
        assertThat(cluster.read(Bank.Accounts::fee, "ann")).isEqualTo(5);
        cluster.heal();
        assertThat(cluster.update(Bank.Accounts::deposit, new Bank.Accounts.Deposit("ann", 7)))
                .isEqualTo(2);
    }
}
