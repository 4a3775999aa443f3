package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A symmetric key of the Standard Webhooks specification. */
public final class WebhookKey {
    private static final String PREFIX = "whsec_";
    private static final String HMAC = "HmacSHA256";
    private static final int LEAST_BYTES = 24;

    static final String MALFORMED = "is not " + PREFIX + " and the base64 of " + LEAST_BYTES + " bytes or more";

    private final byte[] key;

    private WebhookKey(byte[] key) {
        this.key = key;
    }

    /** A secret has several keys, with spaces between, while one replaces another. Empty unless each is well formed. */
    public static List<WebhookKey> allIn(String secret) {
        List<WebhookKey> keys = new ArrayList<>();
        for (String word : secret.split(" +", -1)) {
            try {
                keys.add(new WebhookKey(
                        Base64.getDecoder().decode(word.startsWith(PREFIX) ? word.substring(PREFIX.length()) : word)));
            } catch (IllegalArgumentException _) {
                return List.of();
            }
        }
        return keys.stream().allMatch(each -> each.key.length >= LEAST_BYTES) ? keys : List.of();
    }

    /** Derived, so that no row holds it. No customer can find another's from its own. */
    public WebhookKey ofCustomer(String endpoint, String customer) {
        return new WebhookKey(hmac(endpoint + ":" + customer));
    }

    public String sign(String id, long epochSeconds, String body) {
        return "v1," + Base64.getEncoder().encodeToString(hmac(id + "." + epochSeconds + "." + body));
    }

    /** As a receiver's library takes it. */
    public String reveal() {
        return PREFIX + Base64.getEncoder().encodeToString(key);
    }

    private byte[] hmac(String text) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(key, HMAC));
            return mac.doFinal(text.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
