package dev.stillframe.simulator.contacts;

import dev.stillframe.api.Application;
import dev.stillframe.api.Index;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;

@Application(name = "misdeclared", services = Misdeclared.Things.class)
public final class Misdeclared {
    private Misdeclared() {}

    @Service(name = "things")
    static final class Things {
        static final Table<Integer, Integer> THINGS = Table.of("things", Integer.class, Integer.class);
        static final Index<Integer, Integer, Integer> ONE = THINGS.index("twice", Integer.class, thing -> thing);
        static final Index<Integer, Integer, Integer> OTHER = ONE.unique();
        static final Index<Double, Integer, Integer> FRACTIONAL =
                THINGS.index("half", Double.class, thing -> thing / 2.0);
        static final Index<Integer, Integer, Integer> SPACED = THINGS.index("by size", Integer.class, thing -> thing);
        static final Index<Integer, Integer, Integer> STRAY =
                THINGS.limitedTo(1).index("stray", Integer.class, thing -> thing);

        private Things() {}
    }
}
