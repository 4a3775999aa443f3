package dev.stillframe.core.across.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChannelTest {
    private static final int MESSAGES = 20_000;

    private final Channel channel = new Channel("front", "back");
    private final Draft state = Snapshot.EMPTY.edit();
    private int mostRowsAtOnce;

    ChannelTest() {
        for (int i = 0; i < MESSAGES; i++) {
            channel.post(
                    state,
                    new Letter("front", "m" + i, new byte[100], null, new byte[0], null),
                    null,
                    1,
                    new Channel.Origin(0, 0, 1));
        }
    }

    @Test
    void aLongQueueIsReadAPageAtATime() {
        Rows watched = new Rows() {
            @Override
            public byte[] get(byte[] key) {
                return state.get(key);
            }

            @Override
            public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
                List<Entry> rows = state.scan(from, to, limit, maxBytes, backward);
                mostRowsAtOnce = Math.max(mostRowsAtOnce, rows.size());
                return rows;
            }
        };

        assertThat(channel.waiting(watched).map(Letter::method).distinct().count())
                .isEqualTo(MESSAGES);
        assertThat(mostRowsAtOnce).isLessThan(1_000);
    }

    @Test
    void onceAllAreTakenBackItCountsAsIfNoneHadBeenSent() {
        for (long sequence = 1; sequence <= MESSAGES; sequence++) {
            assertThat(channel.backlog(state).count()).isPositive();
            channel.takeBack(state, sequence);
        }

        assertThat(channel.backlog(state))
                .extracting(Channel.Backlog::sent, Channel.Backlog::pruned, Channel.Backlog::bytes)
                .containsOnly(0L);
        assertThat(channel.backlog(state).group()).isOne();
        assertThat(channel.outgoing(state, 0, MESSAGES, Long.MAX_VALUE)).isEmpty();
    }
}
