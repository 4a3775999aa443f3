package dev.stillframe.bench.check;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.bench.load.Ledger;
import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Recording;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.load.Visit;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.model.Flaw;
import dev.stillframe.bench.model.ShownRows;
import dev.stillframe.bench.model.Wrong;
import dev.stillframe.bench.tally.Findings;
import dev.stillframe.bench.tally.Judgement;
import dev.stillframe.bench.tally.Scorer;
import dev.stillframe.bench.tally.Tally;
import dev.stillframe.bench.workload.UpdateKind;
import java.io.IOException;
import java.util.stream.Stream;

/** What can be checked of another system, which has no log: every failure, and the pages that were kept whole. */
public final class PeerCheck {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Plan plan;
    private final Findings findings = new Findings();

    private PeerCheck(Plan plan) {
        this.plan = plan;
    }

    public static Checked run(Plan plan, Recording recording) {
        PeerCheck check = new PeerCheck(plan);
        Tally tally = Stream.concat(Ledger.visits(recording.reads()), Ledger.visits(recording.updates()))
                .parallel()
                .map(check::judge)
                .collect(new Scorer(plan.workload()).toTally());
        return new Checked(tally, check.findings, 0);
    }

    private Judgement judge(Visit visit) {
        if (!(visit.call() instanceof Call.Page page && visit.reply() instanceof Reply.Answer answer)) {
            return Judgement.of(visit, findings.holds(() -> Failures.check(visit), visit::describe));
        }
        byte[] result = answer.result();
        return result == null
                ? new Judgement(visit, Judgement.Outcome.UNCHECKED, 0)
                : Judgement.of(visit, findings.holds(() -> check(page, answer, result), visit::describe));
    }

    private boolean isSale() {
        return plan.workload().phases().stream()
                .map(phase -> phase.traffic().updateMix())
                .anyMatch(mix -> mix.getOrDefault(UpdateKind.OFFER, 0.0) + mix.getOrDefault(UpdateKind.INDEX, 0.0) > 0);
    }

    private void check(Call.Page page, Reply.Answer answer, byte[] result) {
        try {
            var rows = new ShownRows(plan.market(), page.kind(), JSON.readTree(result), isSale());
            PageCheck.compare(plan.market(), rows, page, answer);
        } catch (IOException e) {
            throw new Wrong(Flaw.WRONG_PAGE, "it is not JSON: " + e.getMessage());
        }
    }
}
