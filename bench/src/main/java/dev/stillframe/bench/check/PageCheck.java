package dev.stillframe.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.load.Visit;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.model.Flaw;
import dev.stillframe.bench.model.History;
import dev.stillframe.bench.model.PageWriter;
import dev.stillframe.bench.model.Rows;
import dev.stillframe.bench.model.Wrong;
import dev.stillframe.bench.tally.Findings;
import dev.stillframe.bench.tally.Judgement;
import dev.stillframe.core.runtime.call.Consistency;
import java.util.Arrays;

/** Holds a read to the history: its token, its heights, its bytes and its age. Many threads may use it at once. */
record PageCheck(Plan plan, History history, Acknowledgements acknowledgements, Findings findings) {

    Judgement judge(Visit visit) {
        if (!(visit.call() instanceof Call.Page page && visit.reply() instanceof Reply.Answer answer)) {
            return Judgement.of(visit, findings.holds(() -> Failures.check(visit), visit::describe));
        }
        if (!findings.holds(() -> check(visit, page, answer), visit::describe)) {
            return Judgement.of(visit, false);
        }
        long staleMicros = acknowledgements.staleMicros(answer.heights(), visit.dueMicros());
        return findings.holds(() -> requireFreshIfAsked(staleMicros), visit::describe)
                ? new Judgement(visit, Judgement.Outcome.RIGHT, staleMicros)
                : Judgement.of(visit, false);
    }

    private void check(Visit visit, Call.Page page, Reply.Answer answer) {
        if (answer.frame() < visit.tokenFrame()) {
            throw new Wrong(Flaw.TOKEN_IGNORED, "its frame is older than its token's");
        }
        compare(plan.market(), history.at(answer.frame(), answer.heights()), page, answer);
    }

    /** With several generators staleness is only an upper bound, which proves nothing against a fresh read. */
    private void requireFreshIfAsked(long staleMicros) {
        if (staleMicros > 0
                && plan.consistency() != Consistency.FRAME
                && plan.generator().equals(Share.WHOLE)) {
            throw new Wrong(Flaw.NOT_FRESH, "it misses an update acknowledged " + staleMicros + " µs earlier");
        }
    }

    static void compare(Market market, Rows rows, Call.Page page, Reply.Answer answer) {
        PageWriter.Expected expected = PageWriter.write(market, rows, page);
        if (!answer.hasResult(expected.result())) {
            byte[] got = answer.result();
            String difference = got == null
                    ? ""
                    : "\nbut from byte %d on it differs: %s"
                            .formatted(Arrays.mismatch(got, expected.result().getBytes(UTF_8)), new String(got, UTF_8));
            throw new Wrong(Flaw.WRONG_PAGE, "the result should be " + expected.result() + difference);
        }
        if (answer.subReads() != expected.subReads()) {
            throw new Wrong(
                    Flaw.WRONG_SUB_READS,
                    "it counts %d sub-reads, and the model %d".formatted(answer.subReads(), expected.subReads()));
        }
    }
}
