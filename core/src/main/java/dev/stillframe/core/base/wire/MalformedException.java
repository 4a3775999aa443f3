package dev.stillframe.core.base.wire;

/** Bytes that are not what their format says. Every parser throws this, and nothing else, for bad input. */
public class MalformedException extends RuntimeException {
    public MalformedException(String message) {
        super(message);
    }
}
