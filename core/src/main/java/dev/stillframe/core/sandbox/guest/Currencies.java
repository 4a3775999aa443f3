package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.sandbox.Meter;
import java.util.Currency;
import java.util.Map;
import java.util.stream.Collectors;

/** Currencies by a pinned table, since updates of the JDK add codes and change digits. */
public final class Currencies {
    private record Facts(int number, int digits) {}

    private static final Map<String, Facts> BY_CODE = Pinned.rows("currencies.txt").stream()
            .collect(Collectors.toUnmodifiableMap(
                    row -> row[0], row -> new Facts(Integer.parseInt(row[1]), Integer.parseInt(row[2]))));

    private Currencies() {}

    public static Currency getInstance(String code) {
        Costs.scan(code);
        factsOf(code);
        return Currency.getInstance(code);
    }

    public static int getNumericCode(Currency currency) {
        return factsOf(currency.getCurrencyCode()).number();
    }

    public static int getDefaultFractionDigits(Currency currency) {
        return factsOf(currency.getCurrencyCode()).digits();
    }

    private static Facts factsOf(String code) {
        Facts facts = BY_CODE.get(code);
        if (facts == null) {
            Meter.trace();
            throw new IllegalArgumentException("no currency has this code");
        }
        return facts;
    }
}
