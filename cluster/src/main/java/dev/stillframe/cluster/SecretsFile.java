package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Secrets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** {@code cluster.key}: the secret in use, and after it a line for each that a rotation has added. */
final class SecretsFile {
    private static final HexFormat HEX = HexFormat.of();
    private static final String KEY = "\\p{XDigit}{" + 2 * Keys.BYTES + "}";
    private static final String FORM =
            "K(\nfounding K)?(\n(next|previous) K)?(\nretired K \\d{1,18})*".replace("K", KEY);

    private SecretsFile() {}

    static Secrets read(Path file) {
        List<String> lines = PrivateFile.read(file).lines().toList();
        if (!String.join("\n", lines).matches(FORM)) {
            throw new ClusterException(file + " is damaged: it must hold 64 hexadecimal digits,"
                    + " and then only the lines that `stillframe rotate` wrote");
        }
        byte[] current = HEX.parseHex(lines.getFirst());
        byte[] founding = current;
        var next = new ArrayList<byte[]>();
        var previous = new ArrayList<byte[]>();
        var retired = new ArrayList<Secrets.Retired>();
        for (String line : lines.subList(1, lines.size())) {
            String[] words = line.split(" ", -1);
            byte[] secret = HEX.parseHex(words[1]);
            switch (words[0]) {
                case "founding" -> founding = secret;
                case "next" -> next.add(secret);
                case "previous" -> previous.add(secret);
                default -> retired.add(new Secrets.Retired(secret, Long.parseLong(words[2])));
            }
        }
        return new Secrets(founding, current, next, previous, retired);
    }

    static void write(Path file, Secrets secrets) {
        var lines = new ArrayList<>(List.of(HEX.formatHex(secrets.current())));
        if (!Arrays.equals(secrets.founding(), secrets.current())) {
            lines.add("founding " + HEX.formatHex(secrets.founding()));
        }
        secrets.next().forEach(secret -> lines.add("next " + HEX.formatHex(secret)));
        secrets.previous().forEach(secret -> lines.add("previous " + HEX.formatHex(secret)));
        secrets.retired().forEach(old -> lines.add("retired " + HEX.formatHex(old.secret()) + " " + old.lastFrame()));
        PrivateFile.write(file, String.join("\n", lines));
    }
}
