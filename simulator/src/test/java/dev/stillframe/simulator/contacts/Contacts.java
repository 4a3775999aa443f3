package dev.stillframe.simulator.contacts;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Index;
import dev.stillframe.api.IndexPage;
import dev.stillframe.api.IndexRange;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;
import java.util.Optional;

@Application(
        name = "contacts",
        services = {Contacts.People.class, Contacts.Tallies.class})
public final class Contacts {
    record Name(String last, String first) {}

    record Person(int id, Name name) {}

    record Search(String last, boolean backward, int limit, Optional<String> after) {}

    record Turn(@ShardKey int desk, boolean backward, Optional<String> after) {}

    private Contacts() {}

    @Service(name = "people")
    static final class People {
        static final Table<Integer, Name> PEOPLE = Table.of("people", Integer.class, Name.class);
        static final Index<Name, Integer, Name> BY_NAME =
                PEOPLE.index("by_name", Name.class, name -> name).unique();

        private People() {}

        /** Returns the family, with its new member. */
        @Exposed
        public static List<Integer> add(Update cx, Person person) {
            cx.put(PEOPLE, person.id(), person.name());
            return cx.scan(BY_NAME.withPrefix(person.name().last()), 100).rows().stream()
                    .map(Row::key)
                    .toList();
        }

        @Exposed
        public static IndexPage<Integer, Name> find(Read cx, Search search) {
            IndexRange<Integer, Name> range =
                    BY_NAME.withPrefix(search.last()).after(search.after().orElse(null));
            return cx.scan(search.backward() ? range.backward() : range, search.limit());
        }

        @Exposed
        public static IndexPage<Integer, Name> improvise(Read cx) {
            return cx.scan(PEOPLE.index("by_first", String.class, Name::first).all(), 1);
        }
    }

    @Service(name = "tallies", shards = 3)
    static final class Tallies {
        static final Table<String, Integer> OWN =
                Table.of("own", String.class, Integer.class).perShard();
        static final Index<Integer, String, Integer> BY_LENGTH =
                OWN.index("by_length", Integer.class, (key, _) -> key.length());

        private Tallies() {}

        @Exposed
        public static void sign(Update cx) {
            cx.put(OWN, "shard", cx.shard());
        }

        @Exposed
        public static IndexPage<String, Integer> turn(Read cx, Turn turn) {
            IndexRange<String, Integer> range =
                    BY_LENGTH.all().after(turn.after().orElse(null));
            return cx.scan(turn.backward() ? range.backward() : range, 1);
        }
    }
}
