package dev.stillframe.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.api.Application;
import dev.stillframe.api.Atomic;
import dev.stillframe.api.Backfill;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Index;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexesTest {
    record Mail(@ShardKey int user, String address) {}

    @Application(name = "mails", services = Before.class)
    @Service(name = "users", shards = 4)
    static final class Before {
        static final Table<Integer, String> MAILS =
                Table.of("mails", Integer.class, String.class).shardedByKey();

        private Before() {}

        @Exposed
        public static void set(Update cx, Mail mail) {
            cx.put(MAILS, mail.user(), mail.address());
        }
    }

    @Application(name = "mails", services = After.class)
    @Service(name = "users", shards = 4)
    static final class After {
        static final Table<Integer, String> MAILS =
                Table.of("mails", Integer.class, String.class).shardedByKey();
        static final Index<String, Integer, String> OWNERS =
                MAILS.index("owners", String.class, address -> address).unique();

        private After() {}

        @Exposed
        @Atomic
        public static void set(Update cx, Mail mail) {
            cx.put(MAILS, mail.user(), mail.address());
        }

        @Backfill("mails")
        @Atomic
        public static void lower(Update cx, Row<Integer, String> row) {
            cx.put(MAILS, row.key(), row.value().toLowerCase(Locale.ROOT));
        }

        @Exposed
        public static List<Row<Integer, String>> from(Read cx, @ShardKey String first) {
            return cx.scan(OWNERS.between(first, null), 100).rows();
        }
    }

    @Test
    void anAddedIndexIsWholeOnceTheClusterHasSettledAndFollowsABackfill() {
        TestCluster cluster = TestCluster.builder(Before.class).start();
        IntStream.range(10, 70).forEach(user -> cluster.update(Before::set, new Mail(user, "U" + user)));
        cluster.update(Before::set, new Mail(70, "U10"));
        cluster.deploy(After.class);

        assertThatThrownBy(cluster::settle).hasMessageContaining("shares the key \"U10\"");
        cluster.update(After::set, new Mail(70, "U70"));
        cluster.settle();
        assertThat(cluster.read(After::from, "U69")).map(Row::key).containsExactly(69, 70);

        cluster.backfill(After::lower);
        assertThat(cluster.read(After::from, ""))
                .isEqualTo(IntStream.rangeClosed(10, 70)
                        .mapToObj(user -> new Row<>(user, "u" + user))
                        .toList());
        assertThatThrownBy(() -> cluster.update(After::set, new Mail(1, "u10")))
                .isInstanceOfSatisfying(
                        CallFailed.class,
                        taken -> assertThat(taken.rejectionCode()).isEqualTo("key_taken"));
    }
}
