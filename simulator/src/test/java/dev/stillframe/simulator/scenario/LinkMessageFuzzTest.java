package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Stalled;
import dev.stillframe.core.across.rejoin.RejoinNote;
import dev.stillframe.core.across.reshard.ReshardNote;
import dev.stillframe.core.across.witness.WitnessNote;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.work.Suspicion;
import dev.stillframe.core.reads.read.Cue;
import dev.stillframe.core.reads.read.Samples;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.updates.control.Standing;
import dev.stillframe.core.updates.reproduce.MissedRows;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.purses.Purses;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Stops a busy cluster, and hands its replicas damaged copies of the messages that they were being sent. So each parser
 * is reached in a state in which it expects such a message.
 */
class LinkMessageFuzzTest {
    private static final int STOPS = Integer.getInteger("stops", 8);
    private static final int MUTANTS_OF_EACH_TAG = 150;
    private static final byte[] EDGES = {0, 1, 2, 0x7F, (byte) 0x80, (byte) 0xFF};

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int look(Read cx, int scans) { return cx.call(Back::look, scans); }

                @Exposed public static void send(Update cx, int key) { cx.send(Back::put, key + cx.call(Back::look, 0)); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static void put(Update cx, int key) { cx.put(ROWS, key % 5, key); }

                @Exposed public static int peek(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }

                public static int look(Read cx, int scans) {
                    for (int i = 0; i < scans; i++) { cx.scan(ROWS, i, null, 2); }
                    return cx.get(ROWS, 0).orElse(0);
                }
            }
            """);

    private static final Map<Tag, ArrayDeque<Sent>> LOANS = recordLoans();

    private record Sent(int from, int to, byte[] body) {}

    @Test
    void aDamagedMessageIsTakenOrFoundMalformed() {
        Set<Tag> fuzzed = EnumSet.noneOf(Tag.class);
        int malformed = 0;
        for (int seed = 0; seed < STOPS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Limits limits = Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 2_000);

            Stage stage = new Stage(
                    JAR,
                    new Topology(seed % 8 < 6 ? 2 : 4, 3)
                            .withReaders(List.of(4, 5))
                            .withReadersApart(1),
                    limits,
                    16 << 20,
                    seed);
            Map<Tag, ArrayDeque<Sent>> recent = recordWhileBusy(stage, random);
            for (Tag tag : recent.keySet()) {
                List<Sent> samples = List.copyOf(recent.get(tag));
                fuzzed.add(tag);
                for (int i = 0; i < MUTANTS_OF_EACH_TAG; i++) {
                    Sent sample = samples.get(random.nextInt(samples.size()));
                    Tag sentAs = random.nextInt(20) == 0 ? Tag.values()[random.nextInt(Tag.values().length)] : tag;
                    malformed += isMalformed(stage, sample, sentAs, mutant(sample.body(), random)) ? 1 : 0;
                }
            }
        }
        assertThat(fuzzed)
                .as("the kinds of message that recordWhileBusy caused")
                .contains(Tag.values());
        assertThat(malformed).isGreaterThan(STOPS * 500);
    }

    private static boolean isMalformed(Stage stage, Sent sample, Tag tag, byte[] body) {
        byte[] batch = new Encoder().i64(0).u8(tag.ordinal()).bytes(body).toBytes();
        try {
            stage.cluster.machine(sample.to()).replica().receive(sample.from(), batch, 0, batch.length);
            return false;
        } catch (MalformedException e) {
            return true;
        } catch (IllegalStateException e) {
            // Peers are trusted, so a replica stops if one of them contradicts another.
            assertThat(e).hasMessageStartingWith("one frame has two heights");
            return false;
        }
    }

    /** The messages that only atomic updates cause, between two groups. */
    private static Map<Tag, ArrayDeque<Sent>> recordLoans() {
        Stage stage = new Stage(ApplicationJar.of(Purses.class), 2);
        Map<Tag, ArrayDeque<Sent>> recent = record(stage.cluster);
        for (int step = 0; step < 60; step++) {
            stage.startUpdate(0, "purse.pay_all", step, null);
            stage.cluster.submitExport(0, (exports, done) -> exports.rows("purse", "coins", null, null, done), _ -> {});
            stage.runFor(3);
        }
        recent.keySet().retainAll(Set.of(Tag.LOAN, Tag.ASK_AMENDMENTS, Tag.AMENDED));
        return recent;
    }

    /** Keeps the last few messages of each kind. */
    private static Map<Tag, ArrayDeque<Sent>> record(SimulatedCluster cluster) {
        Map<Tag, ArrayDeque<Sent>> recent = new EnumMap<>(Tag.class);
        cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                Decoder in = new Decoder(batch, Long.BYTES, batch.length - Long.BYTES);
                while (in.remaining() > 0) {
                    ArrayDeque<Sent> ofTag = recent.computeIfAbsent(in.oneOf(Tag.values()), _ -> new ArrayDeque<>());
                    ofTag.add(new Sent(machine.node(), to, in.bytes()));
                    if (ofTag.size() > 4) {
                        ofTag.remove();
                    }
                }
            }
        });
        return recent;
    }

    /** Those of a run with every other kind of work, and some trouble. */
    private static Map<Tag, ArrayDeque<Sent>> recordWhileBusy(Stage stage, SplittableRandom random) {
        SimulatedCluster cluster = stage.cluster;
        Map<Tag, ArrayDeque<Sent>> recent = record(cluster);
        // Code takes no time here, so no run is ever long.
        var suspicion = new Encoder();
        new Suspicion(1, Suspicion.Stage.RUNNING).write(suspicion);
        recent.put(Tag.SUSPICION, new ArrayDeque<>(List.of(new Sent(0, 1, suspicion.toBytes()))));
        // Nor is any node busy enough to have reads for a rehearsal.
        var samples = new Encoder();
        new Samples(List.of(Request.read("back", "peek", new byte[] {'1'}, null)), List.of(), 500).write(samples);
        var cue = new Encoder();
        new Cue(new Release("other", "0".repeat(64), 1), Cue.Kind.LOAD).write(cue);
        recent.put(Tag.CUE, new ArrayDeque<>(List.of(new Sent(4, 5, cue.toBytes()))));
        Encoder missed = new Encoder();
        new MissedRows(List.of(Range.of(new byte[] {-1, 2}))).write(missed);
        recent.put(Tag.MISSED_ROWS, new ArrayDeque<>(List.of(new Sent(0, 1, missed.toBytes()))));
        recent.put(
                Tag.SHORTAGE,
                new ArrayDeque<>(
                        List.of(new Sent(1, 0, new Encoder().i64(1L << 30).toBytes()))));
        recent.put(Tag.SAMPLES, new ArrayDeque<>(List.of(new Sent(4, 5, samples.toBytes()))));
        // Nor does any leader fall behind.
        recent.put(Tag.GIVE_WAY, new ArrayDeque<>(List.of(new Sent(0, 1, new byte[0]))));
        // Nor does any queue stall.
        var stalled = new Encoder();
        new Stalled(new Channel("front", "back"), 1_000, "it is full", 2, new Stalled.Need(true, 7)).write(stalled);
        recent.put(
                Tag.STALLED,
                new ArrayDeque<>(List.of(new Sent(3, cluster.awaitLeader(0).node(), stalled.toBytes()))));
        var decision = new Encoder();
        new ReshardNote.Decision(1, true, 2).write(decision);
        recent.put(
                Tag.RESHARD,
                new ArrayDeque<>(List.of(new Sent(3, cluster.awaitLeader(0).node(), decision.toBytes()))));
        var question = new Encoder();
        new RejoinNote.Question(1, List.of()).write(question);
        recent.put(
                Tag.REJOIN,
                new ArrayDeque<>(List.of(new Sent(3, cluster.awaitLeader(0).node(), question.toBytes()))));
        var testimony = new Encoder();
        new WitnessNote.Answer(1, List.of(new NamedSeal(1, 1))).write(testimony);
        recent.put(Tag.WITNESS, new ArrayDeque<>(List.of(new Sent(3, 0, testimony.toBytes()))));
        var standing = new Encoder();
        new Standing(1, true, true, 0, 1, 1, -1, -1, Software.THIS, Version.NEWEST).write(standing);
        recent.put(
                Tag.CONTROL,
                new ArrayDeque<>(List.of(new Sent(3, cluster.awaitLeader(0).node(), standing.toBytes()))));
        recent.putAll(LOANS);
        cluster.machine(0).replica().survey().poll();
        cluster.export(0, (exports, done) -> exports.rows("back", "rows", null, null, done));
        Machine blank = cluster.machine(3 + (cluster.awaitLeader(1).node() + 1) % 3);
        int trailing = (cluster.awaitLeader(0).node() + 1) % 3;
        cluster.network().add(LinkFault.lag(cluster.nodes(node -> node < 3), Set.of(trailing), 3_000_000));
        for (int step = 0, last = random.nextInt(130, 200); step < last; step++) {
            if (step == 60) {
                cluster.administer(0, 0, new Command.MoveShard("front", 1), _ -> {});
            }
            if (step == 120) {
                blank.kill();
                blank.drive().insert(new MemoryDisk());
                blank.start();
                // A reader with no vote borrows its code when it starts.
                cluster.machines().getLast().kill();
                cluster.machines().getLast().start();
            }
            int node = random.nextInt(cluster.topology().nodes());
            stage.startUpdate(node, "front.send", step, step % 2 == 0 ? null : "key " + step);
            stage.startRead(node, "front.look", random.nextInt(6));
            stage.startRead(0, "back.peek", step);
            cluster.submit(
                    node,
                    new Request(
                            false,
                            "front",
                            "look",
                            new byte[] {'1'},
                            null,
                            0,
                            Consistency.FRESH,
                            null,
                            true,
                            false,
                            "",
                            true),
                    _ -> {});
            cluster.timeline().runFor(random.nextInt(step < 120 ? 12_000 : 3_000));
        }
        // A leader that hears its followers late has them time their round trips.
        cluster.network()
                .add(LinkFault.lag(
                        cluster.nodes(_ -> true), Set.of(cluster.awaitLeader(0).node()), 60_000));
        stage.runFor(300);
        return recent;
    }

    private static byte[] mutant(byte[] body, SplittableRandom random) {
        Encoder out = new Encoder();
        if (body.length == 0) {
            return out.varint(random.nextLong()).toBytes();
        }
        int at = random.nextInt(body.length);
        out.raw(body, 0, at);
        switch (random.nextInt(5)) {
            case 0 -> {
                return out.toBytes();
            }
            case 1 -> out.u8(EDGES[random.nextInt(EDGES.length)]);
            case 2 -> out.u8(body[at] ^ 1 << random.nextInt(8));
            case 3 -> out.varint(random.nextLong() >> random.nextInt(64));
            default -> out.varint(random.nextBoolean() ? Long.MAX_VALUE : Integer.MAX_VALUE);
        }
        byte[] mutant = out.raw(body, at + 1, body.length - at - 1).toBytes();
        return random.nextInt(4) == 0 ? mutant(mutant, random) : mutant;
    }
}
