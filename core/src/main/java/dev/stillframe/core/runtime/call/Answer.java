package dev.stillframe.core.runtime.call;

/** A result. {@code json} is the whole body that a client gets: the result, the heights, the frame and the token. */
public record Answer(byte[] json) implements Response {}
