package dev.stillframe.core.base.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The short hashes by which notes name credentials and grants, and the sorted sets that hold such notes. */
final class Marks {
    static final int DIGITS = 16;

    private Marks() {}

    static String of(Consumer<Encoder> content) {
        var out = new Encoder();
        content.accept(out);
        return of(out.toBytes());
    }

    static String ofCredential(String credential) {
        return isOfUsers(credential) ? of(credential.getBytes(UTF_8)) : credential.substring(0, DIGITS);
    }

    static boolean isOfUsers(String credential) {
        return credential.indexOf('\n') >= 0;
    }

    private static String of(byte[] bytes) {
        return HexFormat.of().formatHex(Sha256.of(bytes), 0, DIGITS / 2);
    }

    static List<String> union(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
    }

    static void write(List<String> texts, Encoder out) {
        out.list(texts, (text, to) -> to.string(text));
    }
}
