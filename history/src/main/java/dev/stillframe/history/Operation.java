package dev.stillframe.history;

/** One attempt at a call. A retry is another operation. */
public record Operation(Call call, Span span, Reply reply) {
    /** Whether the reply leaves it possible that this attempt is in the log. */
    public boolean mayHaveRun() {
        return !(reply instanceof Reply.Failed failed)
                || failed.code().equals(Reply.Failed.UNKNOWN)
                || failed.code().equals(Reply.Failed.REJECTED);
    }
}
