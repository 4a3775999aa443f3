package dev.stillframe.core.updates.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A row that no deployment has checked may hold a field that the running jar lacks. */
class KnownFieldsTest {
    private final Draft state = Snapshot.EMPTY.edit();
    private final Program writer = bank("int id, long credit");
    private final Program running = bank("int id");

    KnownFieldsTest() throws InvalidApplication {
        PastTypes.note(state, writer);
    }

    @Test
    void anUpdateMayNotTouchItUntilTheFieldIsErased() {
        Failure refusal = refusalOf(500);
        assertThat(refusal.code().isPassing()).isTrue();
        assertThat(refusal.message()).contains("a row of bank.all holds Account.credit", "--erase Account.credit");
        assertThat(refusalOf(0)).isNull();

        Erasures.named(List.of("Account.credit"), running, state, running).store(state, "bank");
        assertThat(refusalOf(500)).isNull();
    }

    private Failure refusalOf(long credit) {
        var codec = tableOf(writer).value();
        byte[] row = codec.toBytes(codec.fromJson(("{\"id\":1,\"credit\":" + credit + "}").getBytes(UTF_8)));
        return new KnownFields(state, running).refusalOf(tableOf(running), row);
    }

    private static TableType tableOf(Program program) {
        return program.services().getFirst().tables().getFirst();
    }

    private static Program bank(String fields) throws InvalidApplication {
        return Program.load(TestJars.compile("""
                record Account(%s) {}
                @Application(name = "bank", services = Bank.class) @Service(name = "bank") class Bank {
                    static final Table<Integer, Account> ALL = Table.of("all", Integer.class, Account.class);
                }
                """.formatted(fields)), 1);
    }
}
