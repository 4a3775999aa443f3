package dev.stillframe.core.reads.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Release;
import org.junit.jupiter.api.Test;

class TableLogTest {
    /** A row that lacks the field shows it as {@code []} in one and as {@code null} in the other, so a follower's copy would be wrong. */
    @Test
    void aListAndAnOptionalListAreTwoShapes() throws InvalidApplication {
        assertThat(shapeWith("List<String>")).isEqualTo(shapeWith("List<String>"));
        assertThat(shapeWith("List<String>")).isNotEqualTo(shapeWith("Optional<List<String>>"));
    }

    private static byte[] shapeWith(String field) throws InvalidApplication {
        Program program = Program.load(TestJars.service("""
                record Item(int count, %s tags) {}
                static final Table<Integer, Item> ITEMS = Table.of("items", Integer.class, Item.class);
                """.formatted(field)), 1);
        return TableLog.shapeOf(
                program.services().getFirst().declaredTables().iterator().next(), new Release("shop", "", 1));
    }
}
