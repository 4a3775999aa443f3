package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageFuzzTest {
    @Test
    void everyKindOfMessageReadsBackExactly() {
        List<Group.Letter> letters = talkative(1).sent;
        for (Group.Letter letter : letters) {
            Decoder in = new Decoder(Arrays.copyOf(letter.bytes(), letter.bytes().length + 3));
            Encoder out = new Encoder();
            Message.read(in).write(out);
            assertThat(out.toBytes()).isEqualTo(letter.bytes());
            assertThat(in.remaining()).isEqualTo(3);
        }
        assertThat(letters.stream()
                        .flatMap(letter -> Stream.of(Message.read(new Decoder(letter.bytes())), letter.message()))
                        .<Class<?>>map(Message::getClass)
                        .distinct())
                .containsExactlyInAnyOrder(Stream.of(Message.class, BatonMessage.class)
                        .flatMap(kinds -> Stream.of(kinds.getPermittedSubclasses()))
                        .filter(Class::isRecord)
                        .toArray(Class<?>[]::new));
    }

    /** Mangled messages that still parse are lies, which may cost safety, but they must break no invariant of the code. */
    @Test
    void mangledMessagesAreRefusedOrHandledButNeverCrash() {
        int refused = 0;
        for (int seed = 0; seed < Integer.getInteger("seeds", 100); seed++) {
            Group group = talkative(seed);
            List<Group.Letter> letters = List.copyOf(group.sent);
            SplittableRandom random = new SplittableRandom(seed);
            group.referee.dismiss();
            for (int i = 0; i < 200; i++) {
                Group.Letter letter =
                        letters.get(letters.size() - 1 - random.nextInt(1 + random.nextInt(letters.size())));
                try {
                    group.deliver(new Group.Letter(letter.from(), letter.to(), mangle(letter.bytes(), random)));
                } catch (MalformedException e) {
                    refused++;
                }
                group.work(random.nextInt(2));
            }
        }
        assertThat(refused).isPositive();
    }

    private static Group talkative(long seed) {
        Group group = Group.running(3, seed, Group.SMALL_HEAP);
        group.machines.forEach(machine -> machine.judgesOwnDisks = true);
        group.run(400);
        group.isolate(2);
        group.work(20);
        group.heal();
        group.machine(0).handOver();
        group.work(100);
        group.machine(2).stopCleanly(group.machine(2)::start);
        group.work(50);
        return group;
    }

    private static byte[] mangle(byte[] bytes, SplittableRandom random) {
        byte[] mangled =
                Arrays.copyOf(bytes, random.nextInt(4) == 0 ? 1 + random.nextInt(bytes.length + 8) : bytes.length);
        int at = random.nextInt(mangled.length);
        switch (random.nextInt(3)) {
            case 0 -> mangled[at] = (byte) random.nextInt(256);
            case 1 -> mangled[at] += (byte) random.nextInt(-3, 4);
            default -> Arrays.fill(mangled, at, Math.min(mangled.length, at + random.nextInt(12)), (byte) 0xFF);
        }
        return mangled;
    }
}
