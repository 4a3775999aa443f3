package dev.stillframe.core.updates.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.group.run.Logged;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Result;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How one run of an update ended.
 *
 * @param result its value, what it threw, the refusal that stopped it, or null if it waits for an answer
 * @param steps how many counted steps it took
 * @param shardKeyHash that of its {@link Task}
 */
public record Execution(
        Transaction transaction, @Nullable Result result, long steps, Logged logged, OptionalLong shardKeyHash) {
    public Execution(Transaction transaction, @Nullable Result result, long steps, Logged logged) {
        this(transaction, result, steps, logged, OptionalLong.empty());
    }

    /** Never zero. Replicas compare these to find the update in which they differ, and the digest has the last word. */
    public int check() {
        var crc = new CRC32C();
        switch (result) {
            case null -> {}
            case Result.Value value -> {
                crc.update(value.bytes());
                transaction.addTo(crc);
            }
            case Failure failure -> {
                crc.update(failure.code().ordinal());
                crc.update(failure.rejectionCode().getBytes(UTF_8));
                // An error's text has a stack trace, which may differ.
                crc.update(failure.code() == Code.REJECTED ? failure.message().getBytes(UTF_8) : new byte[0]);
            }
        }
        return (int) crc.getValue() | 1;
    }
}
