package dev.stillframe.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.api.Application;
import dev.stillframe.api.Backfill;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import dev.stillframe.api.WasInt;
import org.junit.jupiter.api.Test;

/** An application widens an int, adds a field, and fills it. */
class ChangingTest {
    @Application(name = "club", services = OldMembers.class)
    static final class OldClub {}

    @Service(name = "members", shards = 2)
    static final class OldMembers {
        record OldMember(@ShardKey String name, int points) {}

        static final Table<String, OldMember> MEMBERS =
                Table.of("members", String.class, OldMember.class).shardedByKey();

        @Exposed
        public static void join(Update cx, OldMember member) {
            cx.put(MEMBERS, member.name(), member);
        }
    }

    @Application(name = "club", services = Members.class)
    static final class Club {}

    @Service(name = "members", shards = 2)
    static final class Members {
        record Member(@ShardKey String name, @WasInt long points, long share) {}

        static final Table<String, Member> MEMBERS =
                Table.of("members", String.class, Member.class).shardedByKey();

        @Exposed
        public static void join(Update cx, Member member) {
            cx.put(MEMBERS, member.name(), member);
        }

        @Exposed
        public static long share(Read cx, @ShardKey String name) {
            return cx.get(MEMBERS, name).orElseThrow().share();
        }

        @Backfill("members")
        public static void fillShare(Update cx, Row<String, Member> row) {
            Member old = row.value();
            join(cx, new Member(old.name(), old.points(), old.share() + 100 / old.points()));
        }
    }

    @Test
    void aBackfillStopsAtABadRowAndGoesOnOnceThatIsMended() {
        TestCluster cluster = TestCluster.builder(OldClub.class).groups(2).start();
        cluster.update(OldMembers::join, new OldMembers.OldMember("ann", 4));
        cluster.update(OldMembers::join, new OldMembers.OldMember("bob", 0));

        assertThat(cluster.deploy(Club.class))
                .singleElement()
                .asString()
                .startsWith("members.join: argument.share is now required");
        assertThatThrownBy(() -> cluster.backfill(Members::fillShare))
                .hasMessageContainingAll("the row \"bob\"", "ArithmeticException");
        cluster.update(Members::join, new Members.Member("bob", 5, 0));

        assertThat(cluster.backfill(Members::fillShare)).isEqualTo(2);
        assertThat(cluster.read(Members::share, "ann")).isEqualTo(25);
        assertThat(cluster.read(Members::share, "bob")).isEqualTo(20);
    }
}
