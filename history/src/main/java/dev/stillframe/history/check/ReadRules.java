package dev.stillframe.history.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.history.Call;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Setup;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Cells;
import dev.stillframe.history.probe.Step;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every answered read is one frame of the logs' order, and no older than its token. */
record ReadRules(Setup setup, Logs logs, Cells cells, Tokens tokens, Verdict verdict) {
    void check(List<Operation> operations) {
        for (Operation read : operations) {
            if (read.reply() instanceof Reply.Failed failed && failed.code().equals(Reply.Failed.REJECTED)) {
                checkRejection(read, failed.position());
            }
            if (read.call().argument() instanceof Argument.Walk walk && read.reply() instanceof Reply.Answered answer) {
                check(read, Step.of(read.call().cell(), walk), answer);
            }
        }
    }

    /** A service's refusal is an answer too. A retried update gets its first one again, whatever its token. */
    private void checkRejection(Operation rejected, Reply.@Nullable Position position) {
        Call call = rejected.call();
        if (position == null || !logs.bearOut(position.frame(), Stream.of(call.cell()))) {
            verdict.broke(Rule.HEIGHTS_MATCH_FRAME, rejected.toString());
        } else if (call.idempotencyKey() == null && position.frame().stamp() < tokens.frameOf(call)) {
            verdict.broke(Rule.TOKEN_IS_HONOURED, rejected + " had a token of " + tokens.frameOf(call));
        }
    }

    private void check(Operation read, Step first, Reply.Answered answer) {
        long frame = answer.frame().stamp();
        // A proof also shows the row by which a group sent a call on to a shard's new place.
        if (!logs.bearOut(answer.frame(), first.cells())
                || !(read.call().proof() || logs.namesOnlyHolders(answer.frame(), first.cells()))) {
            verdict.broke(Rule.HEIGHTS_MATCH_FRAME, read.toString());
        }
        JsonNode expected = cells.walk(first, frame);
        if (!expected.equals(answer.result())) {
            verdict.broke(Rule.READ_MATCHES_FRAME, read + " should give " + expected);
        }
        if (frame < tokens.frameOf(read.call())) {
            verdict.broke(Rule.TOKEN_IS_HONOURED, read + " had a token of " + tokens.frameOf(read.call()));
        }
    }
}
