package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class PlainTextTest {
    private final ByteArrayOutputStream terminal = new ByteArrayOutputStream();
    private final PrintStream out = PlainText.around(new PrintStream(terminal, true, UTF_8));

    @Test
    void noControlReachesTheTerminal() {
        out.print("\033]0;title\007 \r\b \177 \2332J");

        assertThat(terminal.toString(UTF_8)).isEqualTo("\\u001b]0;title\\u0007 \\u000d\\u0008 \\u007f \\u009b2J");
    }

    @Test
    void otherTextIsUnchangedHoweverItIsCutUp() {
        String text = "£5\tfor 日本語, ě and 🎁\n";
        for (byte next : (text + "\233").getBytes(UTF_8)) {
            out.write(next);
        }

        assertThat(terminal.toString(UTF_8)).isEqualTo(text + "\\u009b");
    }
}
