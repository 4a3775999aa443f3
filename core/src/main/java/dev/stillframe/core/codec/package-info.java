/**
 * Turns an application's values into bytes and JSON, and back. {@link dev.stillframe.core.codec.Codecs} derives a
 * {@link dev.stillframe.core.codec.Codec} for a value type and a {@link dev.stillframe.core.codec.KeyCodec} for a key
 * type from the Java types alone. {@code core/STORAGE.md} has the stored form, and
 * {@code docs/build/types.md} the JSON and how types may change.
 */
package dev.stillframe.core.codec;
