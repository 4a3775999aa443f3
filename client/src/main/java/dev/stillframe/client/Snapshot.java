package dev.stillframe.client;

import java.util.List;

/** The answers to several watched reads, all at one frame. */
public final class Snapshot {
    private final List<Query<?>> queries;
    private final List<Pushed> answers;
    private final Token token;
    private final boolean stale;

    Snapshot(List<Query<?>> queries, List<Pushed> answers, Token token, boolean stale) {
        this.queries = queries;
        this.answers = answers;
        this.token = token;
        this.stale = stale;
    }

    public <R> Live<R> get(Query<R> query) {
        int place = queries.indexOf(query);
        if (place < 0) {
            throw new IllegalArgumentException("this query was not given to watchAll: " + query.json);
        }
        Pushed answer = answers.get(place);
        Attempt.Refused refusal = answer.refusal();
        return refusal == null
                ? new Live<R>(query.decode(answer.result()), null, stale, token, answer.heights())
                : new Live<R>(null, refusal.exception(null), stale, token, answer.heights());
    }

    public Token token() {
        return token;
    }

    /** Whether the cluster has stopped vouching for these answers. They may have changed since their token's frame. */
    public boolean stale() {
        return stale;
    }
}
