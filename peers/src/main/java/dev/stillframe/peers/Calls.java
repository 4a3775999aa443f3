package dev.stillframe.peers;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.stillframe.peers.market.Answer;
import dev.stillframe.peers.market.Argument;
import dev.stillframe.peers.market.Json;
import dev.stillframe.peers.market.Market;
import dev.stillframe.peers.market.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One event loop's calls, by whichever version of HTTP they came. */
final class Calls {
    static final int MOST_BODY_BYTES = 4096;

    private static final int MOST_UNDER_WAY = 2048;

    private final Market market;
    private final Json body = new Json();
    private int underWay;

    Calls(Market market) {
        this.market = market;
    }

    /** {@code done} gets the reply's body, which it must copy, and its status. */
    void answer(String path, String token, byte[] argument, ObjIntConsumer<Json> done) {
        underWay++;
        var _ = serve(path, token, argument).thenAccept(this::write).whenComplete((_, failure) -> {
            underWay--;
            int status = failure == null
                    ? 200
                    : write(failure instanceof CompletionException ? failure.getCause() : failure);
            done.accept(body, status);
        });
    }

    private CompletableFuture<Answer> serve(String path, String token, byte[] argument) {
        try {
            if (underWay > MOST_UNDER_WAY) {
                throw new Refusal(429, "overloaded", "too many requests are under way");
            }
            return market.serve(path, Argument.parse(argument), Long.parseLong(token));
        } catch (NumberFormatException e) {
            return CompletableFuture.failedFuture(
                    new Refusal(400, "bad_token", "the token is not one of this server's"));
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private void write(Answer answer) {
        answer.result().accept(body.clear().raw("{\"result\":"));
        // A client that has several answers tells the newest token by its frame.
        body.raw(",\"frame\":\"").number(answer.token());
        body.raw("\",\"token\":\"").number(answer.token()).raw("\"");
        if (answer.subReads() > 0) {
            body.raw(",\"sub_reads\":").number(answer.subReads());
        }
        body.raw("}");
    }

    /** Returns the status. */
    private int write(@Nullable Throwable failure) {
        var refusal =
                failure instanceof Refusal known ? known : new Refusal(503, "unavailable", String.valueOf(failure));
        body.clear().raw("{\"error\":{\"code\":\"").raw(refusal.code()).raw("\",\"message\":\"");
        body.raw(JsonStringEncoder.getInstance().quoteAsUTF8(refusal.getMessage()))
                .raw("\"}}");
        return refusal.status();
    }
}
