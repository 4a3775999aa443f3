package dev.stillframe.core.codec;

/** An immutable value of the platform's own methods that is stored, sent and shown as one JSON text. */
public interface Document {
    /** Nobody may change it. */
    byte[] json();

    /** One that is nothing but its text. */
    @SuppressWarnings("ArrayRecordComponent")
    record Text(byte[] json) implements Document {}
}
