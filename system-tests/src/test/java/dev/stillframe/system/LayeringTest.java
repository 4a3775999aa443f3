package dev.stillframe.system;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayeringTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("dev.stillframe");

    @ParameterizedTest(name = "{0} sees only {1}")
    @CsvSource({
        "api, api",
        "core, api",
        "cluster, api core",
        "server, api core cluster",
        "history, api core",
        "simulator, api core history probe examples",
        "testkit, api core simulator",
        "drill, core cluster history",
        "verifier, api core cluster",
        "bench, api core cluster client history",
    })
    void dependenciesPointDown(String module, String below) {
        String[] allowed = Stream.concat(Stream.of(module), Arrays.stream(below.split(" ")))
                .map(name -> "dev.stillframe." + name + ".")
                .toArray(String[]::new);
        classes()
                .that()
                .resideInAPackage("dev.stillframe." + module + "..")
                .should()
                .onlyDependOnClassesThat(describe(
                        "are libraries, or in " + below,
                        type -> !type.getName().startsWith("dev.stillframe.")
                                || Arrays.stream(allowed).anyMatch(type.getName()::startsWith)))
                .allowEmptyShould(true)
                .check(PRODUCT);
    }

    @Test
    void eachWingOfTheCoreSeesOnlyThoseBeforeIt() {
        List<String> wings = List.of(
                "base", "codec", "sandbox", "app", "runtime", "group", "across", "reads", "updates", "legacy",
                "replica");
        String[] packages =
                wings.stream().map(wing -> "dev.stillframe.core." + wing + "..").toArray(String[]::new);
        classes()
                .that()
                .resideInAPackage("dev.stillframe.core.*..")
                .should()
                .resideInAnyPackage(packages)
                .check(PRODUCT);
        for (int i = 1; i < packages.length; i++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(Arrays.copyOf(packages, i))
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(packages[i])
                    .check(PRODUCT);
        }
    }

    /** A restored group comes the same way, since it starts on its backup's state. */
    @Test
    void onlyAStartingReplicaReachesWhatOpensOldData() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.stillframe.core.legacy..")
                .and()
                .haveNameNotMatching(".*\\.replica\\.(Applier|Replication)")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.stillframe.core.legacy..")
                .check(PRODUCT);
    }

    @Test
    void thePackagesOfEachWingHaveNoCycles() {
        slices().matching("dev.stillframe.core.(*).(*)..")
                .should()
                .beFreeOfCycles()
                .check(PRODUCT);
    }

    /** The bound counts removed groups too. These size arrays by it, give out numbers, or keep the gaps in a file. */
    @Test
    void outsideTheCoreFewAskForTheBoundOnGroupNumbers() {
        noClasses()
                .that()
                .resideOutsideOfPackages(
                        "dev.stillframe.core..", "dev.stillframe.simulator..", "dev.stillframe.testkit..")
                .and()
                .haveNameNotMatching(
                        ".*\\.(bench\\.(log\\.Logs|run\\.Job|watch\\.Agreement)|drill\\.Load|verifier\\.SavedAnswer"
                                + "|cluster\\.(Backup|BackupRun|ClusterConfig|ClusterPlan|Growth|NodeRoom))")
                .should()
                .accessTargetWhere(describe(
                        "is Topology.groupBound, where groupCount or groupNumbers is likely meant",
                        (JavaAccess<?> access) -> access.getName().equals("groupBound")))
                .check(PRODUCT);
    }

    @Test
    void theCoreHasNoSocketsFilesOrThreads() {
        noClasses()
                .that()
                .resideInAPackage("dev.stillframe.core..")
                .and()
                .doNotHaveSimpleName("ApplicationJar") // Packs a jar for tests and the simulator. No replica calls it.
                .and()
                .haveNameNotMatching(
                        ".*\\.(Meter|ServiceThread|AccountedThread)") // Hosts make and start those threads.
                .and()
                .doNotHaveSimpleName("Owner") // Only asks which thread is calling.
                .should()
                .dependOnClassesThat()
                .haveNameMatching("(io\\.netty|java\\.net|java\\.nio\\.(file|channels))\\..*(?<!Exception)"
                        + "|java\\.io\\.(RandomAccess)?File(InputStream|OutputStream|Reader|Writer)?"
                        + "|java\\.lang\\.(Thread|Process|ProcessBuilder)|java\\.util\\.Timer"
                        + "|java\\.util\\.concurrent\\.(.*Executor.*|ForkJoin.*|CompletableFuture|locks\\..*)")
                .check(PRODUCT);
    }

    @Test
    void theCoreTakesTimeAndRandomnessFromItsHost() {
        String forbidden = "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)|java\\.time\\.\\w+\\.(now|system.*)"
                + "|java\\.lang\\.Math\\.random|java\\.util\\.UUID\\.randomUUID"
                + "|java\\.security\\.SecureRandom\\..*|java\\.util\\.concurrent\\.ThreadLocalRandom\\..*";
        noClasses()
                .that()
                .resideInAPackage("dev.stillframe.core..")
                .should()
                .accessTargetWhere(describe(
                        "reads a clock or draws a random number",
                        (JavaAccess<?> access) ->
                                (access.getTargetOwner().getName() + "." + access.getName()).matches(forbidden)))
                .check(PRODUCT);
    }
}
