package dev.stillframe.core.base.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.runtime.link.Tag;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Fails when a message or a row changes its form under the same cluster version. It reads from the compiled core what each method
 * gives to an {@link Encoder}, the order of the enums that are written by number, and the key of each kind of row. It cannot see a
 * field that keeps its type and changes its meaning.
 */
class FrozenFormatsTest {
    private static final String ENCODER = Encoder.class.getName().replace('.', '/');
    private static final Set<String> WRITE_NOTHING = Set.of("<init>", "size", "buffer", "toBytes", "finish", "reserve");
    private static final Path RECORD = Path.of("src/test/formats/version-" + Version.NEWEST + ".txt");

    private final Set<String> lines = new TreeSet<>();

    @Test
    void noFormatChangesWithoutANewClusterVersion() throws IOException, ReflectiveOperationException {
        try (Stream<Path> files = Files.walk(Path.of("target/classes"))) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".class")).toList()) {
                addWritersOf(ClassFile.of().parse(file));
            }
        }
        addOrderOf(Tag.class);
        addKeysOfRows();
        if (Boolean.getBoolean("renew")) {
            Files.createDirectories(RECORD.getParent());
            Files.write(RECORD, lines);
        }

        List<String> recorded = Files.exists(RECORD) ? Files.readAllLines(RECORD) : List.of();
        assertThat(Stream.concat(
                        recorded.stream().filter(line -> !lines.contains(line)).map(line -> "was: " + line),
                        lines.stream().filter(line -> !recorded.contains(line)).map(line -> "now: " + line)))
                .as("""
                        A format has changed. If version %d is released, see "Adding to a format" in core/FORMATS.md. If it is not, \
                        or the bytes are the same, run this test with -Drenew=true, and commit %s""", Version.NEWEST, RECORD)
                .isEmpty();
    }

    /** Methods go unnamed, so that renaming one, or adding a lambda, changes no line. */
    private void addWritersOf(ClassModel type) throws ClassNotFoundException {
        for (MethodModel method : type.methods()) {
            List<String> writes =
                    method.code().isPresent() ? writesIn(method.code().get()) : List.of();
            if (!writes.isEmpty()) {
                lines.add(shortName(type.thisClass().asInternalName()) + ": " + String.join(" ", writes));
            }
        }
    }

    private List<String> writesIn(CodeModel code) throws ClassNotFoundException {
        List<String> writes = new ArrayList<>();
        List<String> numbered = new ArrayList<>();
        String constant = "";
        for (CodeElement element : code) {
            if (element instanceof InvokeInstruction call) {
                String owner = call.owner().asInternalName();
                String name = call.name().stringValue();
                if (owner.equals(ENCODER) && !WRITE_NOTHING.contains(name)) {
                    writes.add(name + constant);
                } else if (!owner.equals(ENCODER)
                        && name.startsWith("write")
                        && call.type().stringValue().contains(ENCODER)) {
                    writes.add(shortName(owner) + "." + name);
                } else if (name.equals("ordinal")) {
                    numbered.add(owner.replace('/', '.'));
                }
            }
            if (element instanceof Instruction) {
                constant = element instanceof ConstantInstruction load ? "(" + load.constantValue() + ")" : "";
            }
        }
        for (String owner : writes.isEmpty() ? List.<String>of() : numbered) {
            addOrderOf(Class.forName(owner));
        }
        return writes;
    }

    private void addOrderOf(Class<?> type) {
        if (type.isEnum()) {
            lines.add(shortName(type.getName()) + " = "
                    + Arrays.stream(type.getEnumConstants())
                            .map(each -> ((Enum<?>) each).name())
                            .toList());
        }
    }

    private void addKeysOfRows() throws ReflectiveOperationException {
        Field layout = PlatformRow.class.getDeclaredField("layout");
        layout.setAccessible(true);
        for (PlatformRow row : PlatformRow.values()) {
            lines.add("PlatformRow." + row + " = " + layout.get(row));
        }
    }

    private static String shortName(String name) {
        return name.replaceAll(".*[./]", "").replaceAll("\\$[0-9]+", "");
    }
}
