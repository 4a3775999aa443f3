package dev.stillframe.simulator.scale;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What became of the calls of one kind that were sent in one second. */
final class Second {
    /** An answer that takes longer is of no use to its client. */
    static final long GOOD_MICROS = 300_000;

    /** A refusal that takes longer was not given at once. */
    static final long PROMPT_MICROS = 50_000;

    private final LongStream.Builder answerMicros = LongStream.builder();
    private final Map<String, Integer> failures = new TreeMap<>();
    private SteadyLoad.@Nullable Latency latency;
    private int sent;
    private int good;
    private int refusedAtOnce;

    void sent() {
        sent++;
    }

    void ended(Response response, long micros) {
        switch (response) {
            case Answer _ -> {
                answerMicros.add(micros);
                good += micros <= GOOD_MICROS ? 1 : 0;
            }
            case Failure failure -> {
                failures.merge(failure.code().name().toLowerCase(Locale.ROOT), 1, Integer::sum);
                refusedAtOnce += micros <= PROMPT_MICROS ? 1 : 0;
            }
        }
    }

    int good() {
        return good;
    }

    double goodShare() {
        return sent == 0 ? 1 : (double) good / sent;
    }

    /** The share that was neither served in time nor refused at once. */
    double keptWaitingShare() {
        return sent == 0 ? 0 : (double) (sent - good - refusedAtOnce) / sent;
    }

    /** For when no more calls will end. */
    String describe() {
        latency = latency == null ? SteadyLoad.Latency.of(answerMicros) : latency;
        return String.format(Locale.ROOT, "%6d %5.1f%% %14s", sent, 100 * goodShare(), latency);
    }

    Map<String, Integer> failures() {
        return failures;
    }
}
