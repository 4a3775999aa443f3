package dev.stillframe.core.runtime.host;

import dev.stillframe.core.base.cluster.Endpoint;
import java.util.Map;

/**
 * One try of an outside call.
 *
 * @param target the path and query under the endpoint's URL, or else a customer's whole URL
 * @param customer whose URL it is, or empty
 */
public record OutsideRequest(
        Endpoint endpoint,
        String idempotencyKey,
        String method,
        String target,
        String customer,
        Map<String, String> headers,
        String body) {}
