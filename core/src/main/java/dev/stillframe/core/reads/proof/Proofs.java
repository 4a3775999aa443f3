package dev.stillframe.core.reads.proof;

import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.node.Node;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's part in proofs, its own and other nodes'. It builds nothing until the first is asked for. */
public final class Proofs {
    private record Parts(@Nullable Notary notary, Prover prover) {}

    private final Node node;
    private final @Nullable OwnRows own;
    private final Tokens tokens;

    private @Nullable Parts parts;

    /** {@code own} is null on a node with no vote, which attests nothing. */
    public Proofs(Node node, @Nullable OwnRows own, Tokens tokens) {
        this.node = node;
        this.own = own;
        this.tokens = tokens;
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
        Notary notary = parts().notary;
        if (notary != null) {
            notary.receive(from, attest);
        }
    }

    public void receive(int from, Attested attested) {
        parts().prover.receive(from, attested);
    }

    public void turn() {
        if (parts != null) {
            if (parts.notary != null) {
                parts.notary.turn();
            }
            parts.prover.turn();
        }
    }

    private Parts parts() {
        if (parts == null) {
            Signer signer = new Signer(node.settings());
            parts = new Parts(
                    own == null ? null : new Notary(node, own.ledger(), signer, own.serving()),
                    new Prover(node, tokens, signer));
        }
        return parts;
    }
}
