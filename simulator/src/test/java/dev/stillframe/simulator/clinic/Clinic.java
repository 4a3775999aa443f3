package dev.stillframe.simulator.clinic;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Index;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.math.BigDecimal;
import java.util.Optional;

@Application(name = "clinic", services = Clinic.Patients.class)
public final class Clinic {
    record Id(String ward, long number) {}

    record Address(String city, String street) {}

    record Patient(String name, int age, String card, Address address, BigDecimal debt) {
        Patient {
            if (age < 0) {
                throw new IllegalArgumentException("nobody is that young");
            }
        }
    }

    record Bed(String ward, String name) {}

    record Stay(int nights, Optional<String> note) {}

    record Scan(@ShardKey int id, int bytes) {}

    private Clinic() {}

    @Service(name = "patients", shards = 4)
    static final class Patients {
        static final Table<Id, Patient> PATIENTS =
                Table.of("patients", Id.class, Patient.class).shardedBy("ward");
        static final Index<Integer, Id, Patient> BY_AGE = PATIENTS.index("by_age", Integer.class, Patient::age);
        static final Index<String, Id, Patient> BY_CARD =
                PATIENTS.index("by_card", String.class, Patient::card).unique();
        static final Index<Bed, Id, Patient> BY_BED = PATIENTS.index(
                        "in_ward",
                        Bed.class,
                        (id, patient) -> patient.name() == null ? null : new Bed(id.ward(), patient.name()))
                .local()
                .unique();
        static final Table<Integer, byte[]> SCANS =
                Table.of("scans", Integer.class, byte[].class).shardedByKey();
        static final Table<Integer, Stay> STAYS =
                Table.of("stays", Integer.class, Stay.class).shardedByKey();
        static final Table<String, Integer> DESKS =
                Table.of("desks", String.class, Integer.class).perShard();

        private Patients() {}

        @Exposed
        public static int count(Read cx, @ShardKey String ward) {
            return cx.scanPrefix(PATIENTS, 100, ward).size();
        }

        @Exposed
        @SuppressWarnings({"NullAway", "NullOptional"})
        public static void admit(Update cx, @ShardKey int id) {
            cx.put(STAYS, id, new Stay(1, null));
        }

        @Exposed
        public static void scan(Update cx, Scan scan) {
            cx.put(SCANS, scan.id(), new byte[scan.bytes()]);
        }
    }
}
