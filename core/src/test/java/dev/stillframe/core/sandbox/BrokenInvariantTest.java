package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.api.Read;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.state.Snapshot;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The platform finds one of its invariants broken, under a call of {@code cx}. */
class BrokenInvariantTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Sums.class) class Shop {}
            @Service(name = "sums") class Sums {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class);
                static int row(Read cx) { return cx.get(ALL, 1).orElse(0); }
                public static int catches(Read cx, int unused) { try { return row(cx); } catch (RuntimeException e) { return -1; } }
                public static int ignores(Read cx, int unused) { try { return row(cx); } finally { return -1; } }
                public static int wraps(Read cx, int unused) {
                    try { return Stream.of(1).map(_ -> row(cx)).findAny().get(); } catch (Throwable e) { throw new Rejected("no"); }
                }
                public static int own(Read cx, int unused) { try { throw new IllegalStateException(); } catch (IllegalStateException e) { return -1; } }
                public static int queue(Read cx, int unused) {
                    try { new PriorityQueue<Integer>().iterator().remove(); return 0; } catch (IllegalStateException e) { return -1; }
                }
                public static int map(Read cx, int unused) {
                    try { return Stream.of(1, 1).collect(Collectors.toMap(n -> n, n -> n)).size(); } catch (IllegalStateException e) { return -1; }
                }
            }
            """);

    @ParameterizedTest
    @ValueSource(strings = {"catches", "ignores", "wraps"})
    void p7ServiceCodeCannotAnswerInSpiteOfIt(String method) {
        assertThatThrownBy(() -> run(method))
                .isInstanceOf(IllegalStateException.class)
                .hasMessage("broken");
    }

    @ParameterizedTest
    @ValueSource(strings = {"catches", "ignores", "wraps"})
    void norInSpiteOfAnotherFaultInTheStorage(String method) {
        assertThatThrownBy(() -> run(method, () -> Snapshot.EMPTY.edit().put(null, null)))
                .isInstanceOf(NullPointerException.class);
    }

    @Test
    void itStillCatchesTheFaultOfANullThatItGave() throws InvalidApplication {
        assertThat(run("catches", () -> new Encoder().string(null))).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"own", "queue", "map"})
    void itStillCatchesItsOwnMistakes(String method) throws InvalidApplication {
        assertThat(run(method)).isEqualTo(-1);
    }

    private static Object run(String method) throws InvalidApplication {
        return run(method, () -> {
            throw new IllegalStateException("broken");
        });
    }

    private static Object run(String method, Runnable fault) throws InvalidApplication {
        var cx = (Read) Proxy.newProxyInstance(Read.class.getClassLoader(), new Class<?>[] {Read.class}, (_, _, _) -> {
            fault.run();
            return Optional.of(0);
        });
        return Program.load(JAR, 1)
                .service("sums")
                .method(method)
                .run(cx, 0, null, Budget.of(Limits.DEFAULTS).allowance());
    }
}
