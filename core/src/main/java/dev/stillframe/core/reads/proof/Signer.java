package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's signing key, which only the proof worker uses. The JDK's Ed25519 is slow, but Bouncy Castle's takes so long
 * to load that a node's first proof could miss its deadline.
 */
public final class Signer {
    private static final int CLUSTER_BYTES = 12;
    private static final int KEPT_SIGNATURES = 64;

    private final Settings settings;
    private final LinkedHashMap<ByteBuffer, byte[]> recent = new LinkedHashMap<>();
    private java.security.@Nullable Signature ed25519;

    public Signer(Settings settings) {
        this.settings = settings;
    }

    /** See {@link Proof#cluster}. */
    byte[] cluster() {
        Encoder secret = new Encoder().string("stillframe cluster").bytes(settings.foundingSecret());
        return Arrays.copyOf(Sha256.of(secret.toBytes()), CLUSTER_BYTES);
    }

    /** Signs a {@link Shown#digest} that this replica has worked out from a height that it has certified. */
    byte[] certify(long epoch, byte[] digest) {
        byte[] statement = Signature.statement(Proof.FORMAT, cluster(), settings.group(), epoch, digest);
        byte[] signature = recent.computeIfAbsent(ByteBuffer.wrap(statement), _ -> sign(statement));
        if (recent.size() > KEPT_SIGNATURES) {
            recent.pollFirstEntry();
        }
        return signature;
    }

    public byte[] sign(byte[] statement) {
        try {
            if (ed25519 == null) {
                ed25519 = java.security.Signature.getInstance("Ed25519");
                ed25519.initSign(KeyFactory.getInstance("Ed25519")
                        .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, settings.signingKey())));
            }
            ed25519.update(statement);
            return ed25519.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has Ed25519, and any 32 bytes are a key", e);
        }
    }
}
