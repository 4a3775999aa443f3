package dev.stillframe.core.updates.mail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.across.message.MessageName;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Result;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InboxTest {
    @Test
    void outcomesTakeRoomAsArgumentsDo() {
        byte[] none = new byte[0];
        byte[] large = new byte[400_000];

        long arguments = keptOfAHundred(new Letter("desk", "file", large, null, none, null));
        long outcomes = keptOfAHundred(new Letter("desk", "printed", none, null, none, new Result.Value(large)));

        assertThat(outcomes).isEqualTo(arguments).isLessThan(100);
    }

    private static long keptOfAHundred(Letter letter) {
        var settings = new Settings(new Topology(1, 1), 0, Limits.DEFAULTS, new byte[1], new byte[1], 256 << 20);
        var inbox = new Inbox(new Memory(settings).pool(Memory.Holder.INBOXES));
        for (int sequence = 1; sequence <= 100; sequence++) {
            inbox.offer(
                    new Message(
                            new Channel("desk", "bills"),
                            new MessageName(1, sequence, 0),
                            MessageName.NONE,
                            null,
                            0,
                            0,
                            letter),
                    sequence == 1);
        }
        return LongStream.rangeClosed(1, 100)
                .filter(each -> inbox.get(each) != null)
                .count();
    }
}
