package dev.stillframe.bench.check;

import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.model.History;
import dev.stillframe.bench.model.PageWriter;
import dev.stillframe.bench.tally.Findings;

/** What the logs tell of a run, for the checks of answers that the generator did not ask for. Many threads may use it at once. */
public final class Hindsight {
    private final Market market;
    private final History history;
    private final Acknowledgements acknowledgements;
    private final Findings findings;

    Hindsight(Market market, History history, Acknowledgements acknowledgements, Findings findings) {
        this.market = market;
        this.history = history;
        this.acknowledgements = acknowledgements;
        this.findings = findings;
    }

    /** Holds an answer to its heights, and those to its frame. */
    public void check(Call.Page page, Reply.Answer answer) {
        findings.holds(
                () -> PageCheck.compare(market, history.at(answer.frame(), answer.heights()), page, answer),
                () -> page.describe() + " at frame " + answer.frame());
    }

    /** Holds it to a later frame, at which a watcher was told that it is unchanged. */
    public void checkStill(Call.Page page, Reply.Answer answer, long frame) {
        findings.holds(
                () -> PageCheck.compare(market, history.at(frame), page, answer),
                () -> page.describe() + " of frame " + answer.frame() + ", which a watcher still had at " + frame);
    }

    /** How long before a time the first update was acknowledged that changed one of a page's rows between two frames, or 0. */
    public long microsSinceChange(Call.Page page, long fromFrame, long toFrame, long atMicros) {
        long[] longest = {0};
        PageWriter.write(
                market,
                history.changing(
                        fromFrame,
                        toFrame,
                        before -> longest[0] = Math.max(longest[0], acknowledgements.staleMicros(before, atMicros))),
                page);
        return longest[0];
    }
}
