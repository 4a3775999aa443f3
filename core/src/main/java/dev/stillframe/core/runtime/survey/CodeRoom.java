package dev.stillframe.core.runtime.survey;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The heap that a node has for the constants of one more jar, its share for all code, and the versions that it has loaded already.
 *
 * @param jars those that it runs or is deploying. They travel among the versions, where a node of 0.6.0 passes over them
 */
public record CodeRoom(long bytes, long shareBytes, List<String> versions, List<JarSize> jars) {
    public boolean fits(String version, long constantBytes) {
        return constantBytes <= bytes || versions.contains(version);
    }

    /** A seat with no group has no share, and is held to a third of what it has free. */
    public long shareForShardsBytes() {
        return shareBytes == Long.MAX_VALUE ? bytes / 3 : shareBytes;
    }

    static CodeRoom read(Decoder in) {
        long bytes = in.varint();
        long shareBytes = in.i64();
        List<String> texts = in.list(Decoder::string);
        return new CodeRoom(
                bytes,
                shareBytes,
                texts.stream().filter(text -> !JarSize.isText(text)).toList(),
                texts.stream().filter(JarSize::isText).map(JarSize::parse).toList());
    }

    void write(Encoder out) {
        List<String> texts = Stream.concat(versions.stream(), jars.stream().map(JarSize::toText))
                .toList();
        out.varint(bytes).i64(shareBytes).list(texts, (text, to) -> to.string(text));
    }
}
