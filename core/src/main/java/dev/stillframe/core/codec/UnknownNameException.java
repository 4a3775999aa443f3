package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.MalformedException;

/** Bytes that name an enum constant, a subtype or a field which only another version has, or hold a number that fits only its type. */
public final class UnknownNameException extends MalformedException {
    UnknownNameException(String message) {
        super(message);
    }
}
