package dev.stillframe.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bugs in rules that {@code probe} never meets. Each must make one scripted scenario fail. */
class ScriptedBugsTest {
    private static final List<ScriptedBug> CASES = Stream.of(
                    ArchiveBugs.ALL,
                    AtomicBugs.ALL,
                    AvailabilityBugs.ALL,
                    BatonBugs.ALL,
                    ChangeBugs.ALL,
                    CompiledBugs.ALL,
                    ControllerBugs.ALL,
                    RepairBugs.ALL,
                    ReuseBugs.ALL,
                    WatchBugs.ALL,
                    WitnessBugs.ALL,
                    DeploymentBugs.ALL,
                    FeedBugs.ALL,
                    FieldBugs.ALL,
                    FrameBugs.ALL,
                    GroupBugs.ALL,
                    HealthBugs.ALL,
                    HistoryBugs.ALL,
                    IndexBugs.ALL,
                    AdminRowBugs.ALL,
                    JournalBugs.ALL,
                    KeptRowsBugs.ALL,
                    KeyBugs.ALL,
                    LeaderBugs.ALL,
                    LegacyBugs.ALL,
                    MessageBugs.ALL,
                    OrderBugs.ALL,
                    OutsideBugs.ALL,
                    PageBugs.ALL,
                    ReadBugs.ALL,
                    ReaderDiskBugs.ALL,
                    RehearsalBugs.ALL,
                    RowBugs.ALL,
                    SettlementBugs.ALL,
                    ShardBugs.ALL,
                    SharedNodeBugs.ALL,
                    StrainBugs.ALL,
                    LockStepBugs.ALL,
                    UpdateBugs.ALL,
                    UpgradeBugs.ALL,
                    UserBugs.ALL)
            .flatMap(List::stream)
            .toList();

    static Stream<ScriptedBug> chosen() {
        return CASES.stream().filter(each -> each.bug().name().matches(System.getProperty("planted")));
    }

    @Test
    void everyBugStillHasItsPlaceAndItsScenario() {
        assertThat(CASES).allSatisfy(each -> {
            for (PlantedBug edit : each.edits()) {
                assertThat(edit.editedSource()).contains(edit.wrong());
            }
            assertThat(Class.forName(each.className(), false, getClass().getClassLoader())
                            .getDeclaredMethods())
                    .anyMatch(method -> method.getName().equals(each.method()));
        });
    }

    /**
     * Shows that each scenario still catches its bug. It is off unless {@code -Dplanted} names some, because each is compiled and
     * run by itself. Run it after changing a rule or its scenario, and before a release. See "Planted bugs" in
     * journal/simulation.md.
     */
    @EnabledIfSystemProperty(named = "planted", matches = ".+", disabledReason = "it takes a minute")
    @ParameterizedTest(allowZeroInvocations = true)
    @MethodSource("chosen")
    void isCaught(ScriptedBug planted, @TempDir Path scratch) throws Exception {
        try (URLClassLoader loader = PlantedBug.plantAll(planted.edits(), scratch)) {
            Class<?> scenario = loader.loadClass(planted.className());
            Constructor<?> constructor = scenario.getDeclaredConstructor();
            Method method = scenario.getDeclaredMethod(planted.method());
            constructor.setAccessible(true);
            method.setAccessible(true);
            Object test = constructor.newInstance();
            setUp(test, loader);

            assertThatThrownBy(() -> method.invoke(test))
                    .isInstanceOfSatisfying(InvocationTargetException.class, thrown -> {
                        assertThat(thrown.getCause()).isNotInstanceOf(LinkageError.class);
                        System.out.println("| " + planted + " | "
                                + thrown.getCause().toString().lines().limit(2).toList() + " |");
                    });
        }
    }

    /** Without this, a scenario would fail whether or not it caught its bug. */
    private static void setUp(Object test, ClassLoader loader) throws ReflectiveOperationException {
        var beforeEach = loader.loadClass(BeforeEach.class.getName()).asSubclass(Annotation.class);
        for (Method method : test.getClass().getDeclaredMethods()) {
            if (method.isAnnotationPresent(beforeEach)) {
                method.setAccessible(true);
                method.invoke(test);
            }
        }
    }
}
