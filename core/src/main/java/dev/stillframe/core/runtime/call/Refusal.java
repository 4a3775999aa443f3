package dev.stillframe.core.runtime.call;

/** Carries a {@link Failure} out of nested platform code. It never passes through a service's. */
public final class Refusal extends Exception {
    private final Failure failure;

    public Refusal(Code code, String message) {
        this(new Failure(code, message));
    }

    public Refusal(Failure failure) {
        super(failure.message(), null, false, false);
        this.failure = failure;
    }

    public Failure failure() {
        return failure;
    }
}
