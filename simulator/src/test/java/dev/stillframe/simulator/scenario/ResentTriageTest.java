package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A command about all messages or timers that is resent to a new leader takes none that comes after its reply. */
class ResentTriageTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Bank.class}) class Shop {}
            @Service(name = "front") class Front {}
            @Service(name = "bank") class Bank {
                @Exposed public static void plan(Update cx, int cents) {
                    cx.send(Bank::pay, cents);
                    cx.sendAt(cx.now().plusSeconds(3600), Bank::pay, cents);
                }
                public static void pay(Update cx, int cents) { throw new IllegalStateException("closed"); }
            }
            """);

    @Test
    void aLaterFailedMessageIsKept() {
        assertThat(oneThatComesAfter(new Triage(Triage.Verb.DROP, "")))
                .as("left for a second drop")
                .isOne();
    }

    @Test
    void aLaterTimerIsKept() {
        String all = new TimerQuery("", "", "", 0, Timer.Place.FIRST).toText();

        assertThat(oneThatComesAfter(new Triage(Triage.Verb.CANCEL_TIMERS, all)))
                .as("left for a second cancel")
                .isOne();
    }

    @Test
    void aCountThatMayLackAnEarlierCopysIsNotGiven() {
        String all = new TimerQuery("", "", "", 0, Timer.Place.FIRST).toText();

        assertThat(List.of(new Triage(Triage.Verb.DROP, ""), new Triage(Triage.Verb.CANCEL_TIMERS, all)))
                .map(ResentTriageTest::afterALostReply)
                .allSatisfy(reply -> assertThat(reply)
                        .isInstanceOfSatisfying(
                                Failure.class,
                                failure -> assertThat(failure.code()).isEqualTo(Code.OUTCOME_UNKNOWN)));
    }

    @Test
    void aListIsStillGiven() {
        assertThat(afterALostReply(new Triage(Triage.Verb.LIST, ""))).isInstanceOf(Answer.class);
    }

    /** The old leader commits the command, and is cut off before its reply arrives. */
    private static Response afterALostReply(Triage triage) {
        var stage = new Stage(JAR, 2);
        int old = stage.cluster.awaitLeader(1).node();
        stage.update(old, "bank.plan", 1).body();
        stage.runFor(500);
        Set<Integer> others = stage.cluster.nodes(node -> node != old);
        stage.cluster.network().add(LinkFault.lag(Set.of(old), stage.cluster.nodes(node -> node < 3), 60_000_000));
        var reply = new AtomicReference<Response>();
        stage.cluster.administer(0, 1, new Command.Messages(triage), reply::set);
        stage.runFor(50);
        stage.cluster.network().add(LinkFault.cut(Set.of(old), others));
        stage.cluster.await("the reply", () -> reply.get() != null);
        return reply.get();
    }

    /** The old leader's reply is slow, and the way to its heir slower. Returns how many the same command takes in the end. */
    private static int oneThatComesAfter(Triage triage) {
        var stage = new Stage(JAR, 2);
        int old = stage.cluster.awaitLeader(1).node();
        stage.update(old, "bank.plan", 1).body();
        stage.runFor(500);
        Set<Integer> senders = stage.cluster.nodes(node -> node < 3);
        Set<Integer> heirs = stage.cluster.nodes(node -> node >= 3 && node != old);
        stage.cluster.network().add(LinkFault.lag(Set.of(old), senders, 3_000_000));
        stage.cluster.network().add(LinkFault.lag(senders, heirs, 5_000_000));
        var reply = new AtomicReference<Response>();
        stage.cluster.administer(0, 1, new Command.Messages(triage), reply::set);
        // The leader first waits out timekeepers that may only be slow.
        stage.runFor(1_700);
        stage.cluster.network().add(LinkFault.cut(Set.of(old), heirs));
        stage.cluster.await("the reply", () -> reply.get() != null);
        assertThat(reply.get())
                .isInstanceOfSatisfying(
                        Answer.class,
                        answer -> assertThat(answer.json()).asString().contains("\"result\":1"));

        int heir = stage.cluster.awaitLeader(1).node();
        stage.update(heir, "bank.plan", 1).body();
        stage.runFor(6_000);
        return stage.administer(heir, 1, new Command.Messages(triage)).result().asInt();
    }
}
