package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class NewerClassesTest {
    private static final String SERVICE = """
            static final Currency YEN = Currency.getInstance("JPY");
            static String sha(String algorithm, byte[] input) {
                try { return HexFormat.of().formatHex(java.security.MessageDigest.getInstance(algorithm).digest(input)); }
                catch (java.security.NoSuchAlgorithmException e) { return e.getMessage(); }
            }
            static String nfc(String text) { return java.text.Normalizer.normalize(text, java.text.Normalizer.Form.NFC); }
            public static String digest(Read cx) { return sha("SHA-256", "abc".getBytes()); }
            public static String other(Read cx) { return sha("MD5", new byte[0]); }
            public static String hmac(Read cx) {
                try {
                    var mac = javax.crypto.Mac.getInstance("HmacSHA256");
                    mac.init(new javax.crypto.spec.SecretKeySpec("Jefe".getBytes(), "HmacSHA256"));
                    return HexFormat.of().formatHex(mac.doFinal("what do ya want for nothing?".getBytes()));
                } catch (java.security.GeneralSecurityException e) { throw new IllegalStateException(e); }
            }
            public static String normal(Read cx) { return nfc("e" + (char) 0x301 + (char) 0x378 + "a" + (char) 0x301); }
            public static String money(Read cx) {
                return YEN + " " + YEN.getDefaultFractionDigits() + " " + Currency.getInstance("EUR").getNumericCode();
            }
            public static String megabyte(Read cx) { return sha("SHA-256", new byte[1_000_000]); }
            public static String marks(Read cx) { return nfc(("" + (char) 0x301 + (char) 0x316).repeat(500)); }
            public static String ligatures(Read cx) {
                return java.text.Normalizer.normalize(("" + (char) 0xFDFA).repeat(1_100_000), java.text.Normalizer.Form.NFKD);
            }
            """;

    @Test
    void theyGiveTheStandardAnswersAndPayBySize() throws Exception {
        Program program = Program.load(TestJars.service(SERVICE), 1);
        var platform = new FakeContext(program);
        assertThat(platform.run("digest", null))
                .isEqualTo("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
        assertThat(platform.run("hmac", null))
                .isEqualTo("5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
        assertThat(platform.run("other", null)).isEqualTo("service code has only SHA-256");
        assertThat(platform.run("normal", null)).isEqualTo("é" + (char) 0x378 + "á");
        assertThat(platform.run("money", null)).isEqualTo("JPY 0 978");

        assertThat(stepsLeft(program, "digest") - stepsLeft(program, "megabyte"))
                .isGreaterThan(990_000);
        assertThat(stepsLeft(program, "normal") - stepsLeft(program, "marks")).isGreaterThan(990_000);
    }

    @Test
    void textThatWouldGrowPastTheAllowanceIsStoppedBeforeItDoes() throws Exception {
        var platform = new FakeContext(Program.load(TestJars.service(SERVICE), 1));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        platform.run("ligatures", null);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(64 << 20);
        assertThat(platform.allowance.exceeded()).isNotNull();
    }

    @Test
    void onlyAJarThatUsesThemNeedsTheNewClusterVersion() throws Exception {
        assertThat(Program.load(TestJars.service(SERVICE), 1).usesNewerClasses())
                .isTrue();
        assertThat(Program.load(Corpus.jar("ordinary"), 1).usesNewerClasses()).isFalse();
    }

    private static long stepsLeft(Program program, String method) {
        var platform = new FakeContext(program);
        platform.run(method, null);
        return platform.allowance.steps();
    }
}
