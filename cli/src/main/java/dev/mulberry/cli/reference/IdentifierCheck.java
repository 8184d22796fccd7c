package dev.mulberry.cli.reference;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.validator.routines.checkdigit.CUSIPCheckDigit;
import org.apache.commons.validator.routines.checkdigit.CheckDigit;
import org.apache.commons.validator.routines.checkdigit.ISINCheckDigit;
import org.apache.commons.validator.routines.checkdigit.SedolCheckDigit;

/**
 * Finds damaged CUSIPs, ISINs and SEDOLs among a venue's symbols. A symbol alone cannot show its damage, because any
 * text may be a symbol. So a scheme applies only if most of the symbols that resemble it have its check digit, which
 * one in ten has by chance, or if the column is named after it.
 */
final class IdentifierCheck {
    /** A scheme, whose {@code shape} also matches an identifier without its leading zeros or in another letter case. */
    private record Scheme(String name, int length, Pattern shape, CheckDigit checkDigit) {
        Scheme(String name, int length, String shapeRegex, CheckDigit checkDigit) {
            this(name, length, Pattern.compile(shapeRegex, Pattern.CASE_INSENSITIVE), checkDigit);
        }

        boolean resemblesIdentifier(String symbol) {
            return shape.matcher(symbol).matches();
        }

        /** Returns the valid identifier that {@code symbol} is, or that a spreadsheet can have changed into it. */
        Optional<String> restoreIdentifier(String symbol) {
            return Optional.of(symbol)
                    .filter(this::resemblesIdentifier)
                    .map(text -> "0".repeat(length - text.length()) + text.toUpperCase(Locale.ROOT))
                    .filter(checkDigit::isValid);
        }

        boolean isUsedBy(Collection<String> symbols) {
            List<String> candidates =
                    symbols.stream().filter(this::resemblesIdentifier).toList();
            long validCount = candidates.stream()
                    .filter(symbol -> restoreIdentifier(symbol).isPresent())
                    .count();
            return 2 * validCount > candidates.size();
        }
    }

    private static final List<Scheme> SCHEMES = List.of(
            new Scheme("CUSIP", 9, "\\d[0-9A-Z]{4,7}\\d|[A-Z]\\d[0-9A-Z]{6}\\d", CUSIPCheckDigit.CUSIP_CHECK_DIGIT),
            new Scheme("ISIN", 12, "[A-Z]{2}[0-9A-Z]{9}\\d", ISINCheckDigit.ISIN_CHECK_DIGIT),
            new Scheme("SEDOL", 7, "\\d{5,7}|[0-9B-Z&&[^EIOU]]{6}\\d", SedolCheckDigit.SEDOL_CHECK_DIGIT));

    private final List<Scheme> usedSchemes = new ArrayList<>();
    private final Optional<Scheme> declaredScheme;

    /**
     * @param symbolSets the sets in any of which a scheme may be in use, such as a file's symbols and the venue's
     * @param column the name of the symbols' column; if it is a scheme's, every symbol must be valid in that scheme
     */
    IdentifierCheck(List<Collection<String>> symbolSets, String column) {
        declaredScheme = SCHEMES.stream()
                .filter(scheme -> scheme.name().equalsIgnoreCase(column))
                .findFirst();
        for (Scheme scheme : SCHEMES) {
            if (symbolSets.stream().map(this::listUnexplainedSymbols).anyMatch(scheme::isUsedBy)) {
                usedSchemes.add(scheme);
            }
        }
    }

    /**
     * A CUSIP without its two leading zeros can have a SEDOL's check digit, and is then no evidence that SEDOLs are in
     * use.
     */
    private List<String> listUnexplainedSymbols(Collection<String> symbols) {
        return symbols.stream()
                .filter(symbol -> usedSchemes.stream()
                        .allMatch(scheme -> scheme.restoreIdentifier(symbol).isEmpty()))
                .toList();
    }

    /** Returns what is wrong with {@code symbol} as a verb phrase, unless it is valid or resembles no scheme in use. */
    Optional<String> describeDamage(String symbol) {
        List<Scheme> schemes = declaredScheme
                .map(List::of)
                .orElseGet(() -> usedSchemes.stream()
                        .filter(scheme -> scheme.resemblesIdentifier(symbol))
                        .toList());
        if (schemes.isEmpty()
                || schemes.stream()
                        .anyMatch(scheme -> scheme.restoreIdentifier(symbol).equals(Optional.of(symbol)))) {
            return Optional.empty();
        }
        return schemes.stream()
                .flatMap(scheme -> scheme
                        .restoreIdentifier(symbol)
                        .map(identifier ->
                                "looks like the " + scheme.name() + " " + identifier + " as a spreadsheet changes it")
                        .stream())
                .findFirst()
                .or(() -> declaredScheme.map(scheme -> "is not a valid " + scheme.name()))
                .or(() -> Optional.of("looks like the other "
                        + schemes.getFirst().name() + "s, but has a wrong length or check digit"));
    }
}
