package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.submit.Command;
import org.junit.jupiter.api.Test;

/** What a version has left is guarded in every group, also in one that its deployment never reached. */
class MissedDeploymentTest {
    private static final byte[] WITHOUT = bank("");
    private static final byte[] INTEGERS = paying("Integer", "500");
    private static final byte[] DOUBLES = paying("Double", "500.0");

    private final Stage stage = new Stage(WITHOUT, 2);

    @Test
    void itsTimersKeepTheirTypeAfterAMove() {
        stage.upgradeAllBut(1, INTEGERS);
        stage.update(0, "bank.plan", "{}").result();
        stage.cluster.deploy(WITHOUT, 1);
        moveTheBank();

        assertThat(refusalOf(DOUBLES)).contains("bank.pay", "the type changed from Integer to Double");
        stage.cluster.deploy(INTEGERS, 1);
    }

    @Test
    void butAVersionThatWasRefusedElsewhereLeavesNoTrace() {
        stage.cluster.deploy(INTEGERS, 1);
        stage.update(0, "bank.plan", "{}").result();
        stage.cluster.deploy(WITHOUT, 1);
        assertThat(refusalOf(DOUBLES)).contains("from Integer to Double");
        stage.cluster.deploy(WITHOUT, 1);
        moveTheBank();

        assertThat(refusalOf(DOUBLES)).contains("from Integer to Double");
        stage.cluster.deploy(INTEGERS, 1);
    }

    private void moveTheBank() {
        stage.administer(0, 0, new Command.MoveShard("bank", 1)).body();
        stage.runFor(3_000);
        assertThat(stage.cluster.machine(0).replica().status().services()).containsEntry("bank", 1);
    }

    private String refusalOf(byte[] jar) {
        return stage.cluster.tryDeploy(0, jar, 1) instanceof Failure failure ? failure.message() : "accepted";
    }

    private static byte[] paying(String type, String cents) {
        return bank("""
                public static void pay(Update cx, %s cents) {}
                @Exposed public static void plan(Update cx) { cx.sendAt(cx.now().plusSeconds(900), Bank::pay, %s); }
                """.formatted(type, cents));
    }

    private static byte[] bank(String members) {
        return TestJars.compile("""
                @Application(name = "bank", services = Bank.class) @Service(name = "bank") class Bank {
                    @Exposed public static int one(Read cx) { return 1; }
                    %s
                }
                """.formatted(members));
    }
}
