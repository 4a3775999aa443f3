package dev.stillframe.simulator.contacts;

import dev.stillframe.api.Application;
import dev.stillframe.api.Index;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;

@Application(name = "capturing", services = Capturing.Things.class)
public final class Capturing {
    private Capturing() {}

    @Service(name = "things")
    static final class Things {
        static final Table<Integer, Integer> THINGS = Table.of("things", Integer.class, Integer.class);
        static final Index<Integer, Integer, Integer> COUNTING = counting(new int[1]);

        private Things() {}

        private static Index<Integer, Integer, Integer> counting(int[] calls) {
            return THINGS.index("counting", Integer.class, _ -> calls[0]++);
        }
    }
}
