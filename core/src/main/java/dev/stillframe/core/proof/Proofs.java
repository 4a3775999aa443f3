package dev.stillframe.core.proof;

import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.call.Response;
import dev.stillframe.core.frame.Tokens;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's part in proofs, its own and other nodes'. It builds nothing until the first is asked for. */
public final class Proofs {
    private record Parts(Notary notary, Prover prover) {}

    private final Node node;
    private final Ledger ledger;
    private final Tokens tokens;
    private final BooleanSupplier serving;
    private @Nullable Parts parts;

    /** {@code serving} says whether this replica may answer from its own state. */
    public Proofs(Node node, Ledger ledger, Tokens tokens, BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.tokens = tokens;
        this.serving = serving;
    }

    /** Adds a proof to the answer of a chain that was proving. {@code done} is called by the chain's deadline. */
    public void prove(Proven read, Consumer<Response> done) {
        try {
            parts().prover.prove(read, done);
        } catch (Refusal e) {
            done.accept(e.failure());
        }
    }

    public void receive(int from, Attest attest) {
        parts().notary.receive(from, attest);
    }

    public void receive(int from, Attested attested) {
        parts().prover.receive(from, attested);
    }

    public void turn() {
        if (parts != null) {
            parts.notary.turn();
            parts.prover.turn();
        }
    }

    private Parts parts() {
        if (parts == null) {
            Signer signer = new Signer(node.settings());
            parts = new Parts(new Notary(node, ledger, signer, serving), new Prover(node, tokens, signer));
        }
        return parts;
    }
}
