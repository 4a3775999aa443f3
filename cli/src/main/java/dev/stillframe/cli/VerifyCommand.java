package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.Installation;
import dev.stillframe.core.reads.proof.Proof;
import dev.stillframe.verifier.InvalidProof;
import dev.stillframe.verifier.Verified;
import dev.stillframe.verifier.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Checks a saved answer against its proof, with no node running.")
final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ANSWER.json", description = "The body of a read that asked for a proof, or - for stdin.")
    String answer = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--app",
            paramLabel = "APP",
            required = true,
            description = "A jar, or an example, as for deploy. Repeat it for a read that met two releases.")
    List<String> applications = List.of();

    // It lets some true proofs of earlier releases verify. It is off since their results may lack rows, or be another
    // shard's. Turn it on only for a proof that is refused in those words. See
    // journal/bugs/bug-2171-edited-shard-result-verifies.md.
    @Option(
            names = "--allow-incomplete",
            description = "Take a proof of an earlier release whose result may lack rows, or be another shard's.")
    boolean allowIncomplete;

    @Override
    public Integer call() throws IOException {
        Verifier verifier = Verifier.of(
                cluster.open().path().resolve(ClusterFile.NAME),
                applications.stream().map(Installation.current()::application).toList());
        try {
            print((allowIncomplete ? verifier.allowingIncomplete() : verifier).verify(read()));
            return ExitCode.OK;
        } catch (InvalidProof e) {
            System.err.println("stillframe: not verified: " + e.getMessage());
            return ExitCode.SOFTWARE;
        }
    }

    private byte[] read() {
        try {
            return answer.equals("-") ? System.in.readAllBytes() : Files.readAllBytes(Path.of(answer));
        } catch (IOException e) {
            throw ClusterException.of("cannot read " + answer, e);
        }
    }

    /** The proof says nothing about which call was meant or how old it may be, so the reader is shown both. */
    private static void print(Verified verified) {
        Proof.Call call = verified.call();
        System.out.println("verified " + call.service() + "." + call.method() + " for " + call.caller());
        System.out.println("  argument   " + call.argument().strip());
        System.out.println("  frame      " + verified.frame());
        System.out.println("  heights    " + verified.heights());
        System.out.println("  sub-reads  " + verified.subReads());
        if (verified.doubt() != null) {
            System.out.println("  result     IN DOUBT: " + verified.doubt());
        }
        if (verified.hasUncheckedTrace()) {
            System.out.println("  trace      NOT VERIFIED: no proof from before cluster version 3 covers it");
        }
    }
}
