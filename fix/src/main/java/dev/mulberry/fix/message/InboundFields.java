package dev.mulberry.fix.message;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quickfix.Field;
import quickfix.FieldMap;
import quickfix.FieldType;
import quickfix.field.NoQuoteEntries;
import quickfix.field.NoQuoteSets;
import quickfix.field.NoRelatedSym;
import quickfix.field.SecurityID;
import quickfix.field.Symbol;
import quickfix.field.SymbolSfx;

/** The body of a client's message, or one entry of a repeating group, read in the venue's terms. */
public sealed class InboundFields permits InboundMessage {
    /** The Symbol of a security that is named by its SecurityID alone. */
    public static final String NO_SYMBOL = "[N/A]";

    /** A country code, a national number such as a CUSIP, and a check digit. A shorter number is padded with zeros. */
    private static final Pattern ISIN = Pattern.compile("[A-Z]{2}([0-9A-Z]{9})[0-9]");

    private static final int MIN_NATIONAL_NUMBER_LENGTH = 5;

    private final int[] tags;
    private final String[] values;
    private final Map<Integer, List<InboundFields>> entriesByCountTag = new HashMap<>();

    /** Copies the tree in {@code fields} to arrays, which the event loop reads with far fewer cache misses. */
    InboundFields(FieldMap fields) {
        List<Field<?>> fieldList = new ArrayList<>();
        fields.iterator().forEachRemaining(fieldList::add);
        tags = new int[fieldList.size()];
        values = new String[fieldList.size()];
        for (int index = 0; index < tags.length; index++) {
            tags[index] = fieldList.get(index).getTag();
            values[index] = fieldList.get(index).getObject().toString();
        }
        fields.groupKeyIterator()
                .forEachRemaining(countTag -> entriesByCountTag.put(
                        countTag,
                        fields.getGroups(countTag).stream()
                                .map(InboundFields::new)
                                .toList()));
    }

    /** Returns the value of {@code tag}, or the empty string, which is never a valid value. */
    public String getText(int tag) {
        int index = findIndex(tag);
        return index < 0 ? "" : values[index];
    }

    public boolean hasField(int tag) {
        return findIndex(tag) >= 0;
    }

    public boolean isFlagSet(int tag) {
        return getText(tag).equals("Y");
    }

    /** Returns the value of {@code tag}, or -1 if it is absent, negative or not a 32-bit integer. */
    public int getUnsignedInt(int tag) {
        try {
            return Math.max(-1, Integer.parseInt(getText(tag)));
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    public List<InboundFields> listEntries(int countTag) {
        return entriesByCountTag.getOrDefault(countTag, List.of());
    }

    /** Returns the name under which the venue is asked for the instrument, or the empty string. */
    public String getSymbol() {
        String symbol = getText(Symbol.FIELD);
        return symbol.isEmpty() || symbol.equals(NO_SYMBOL) ? getText(SecurityID.FIELD) : symbol;
    }

    /** Adds the symbols of these fields, and of their instrument and quote groups, to {@code symbols}. */
    public void collectSymbols(Collection<String> symbols) {
        String symbol = getSymbol();
        if (!symbol.isEmpty()) {
            symbols.add(symbol);
        }
        for (int countTag : new int[] {NoRelatedSym.FIELD, NoQuoteSets.FIELD, NoQuoteEntries.FIELD}) {
            listEntries(countTag).forEach(entry -> entry.collectSymbols(symbols));
        }
    }

    /** The venue has one name for an instrument, so a SecurityID that differs from it may name another one. */
    public String parseSymbol() throws RequestRefusal {
        String symbol = getSymbol();
        String securityId = getText(SecurityID.FIELD);
        if (!securityId.isEmpty()
                && !securityId.equals(symbol)
                && !listNationalNumbers(securityId).contains(symbol)
                && !listNationalNumbers(symbol).contains(securityId)) {
            throw new RequestRefusal(
                    Reason.UNKNOWN_INSTRUMENT,
                    "SecurityID '" + securityId + "' does not match Symbol '" + symbol + "'");
        }
        if (hasField(SymbolSfx.FIELD)) {
            throw createUnsupportedTagRefusal(SymbolSfx.FIELD);
        }
        return symbol;
    }

    /**
     * Returns each name that the venue may have for the instrument: Symbol, SecurityID, and the national number in an
     * ISIN.
     */
    public Set<String> listPossibleSymbols() {
        Set<String> symbols = new LinkedHashSet<>();
        for (String name : List.of(getSymbol(), getText(SecurityID.FIELD))) {
            symbols.add(name);
            symbols.addAll(listNationalNumbers(name));
        }
        symbols.remove("");
        return symbols;
    }

    public Instrument parseInstrument(InstrumentDirectory directory) throws RequestRefusal {
        String symbol = parseSymbol();
        Instrument instrument = directory.findBySymbol(symbol);
        if (instrument == null) {
            throw new RequestRefusal(Reason.UNKNOWN_INSTRUMENT, "Symbol '" + symbol + "' was not found");
        }
        return instrument;
    }

    public long parsePrice(int tag, String name) throws RequestRefusal {
        try {
            long price = Prices.parse(getText(tag));
            if (price <= 0) {
                throw new RequestRefusal(Reason.INVALID_PRICE, name + " must be positive");
            }
            return price;
        } catch (IllegalArgumentException e) {
            throw new RequestRefusal(Reason.INVALID_PRICE, String.valueOf(e.getMessage()));
        }
    }

    public long parseQuantity(int tag, String name) throws RequestRefusal {
        try {
            return new BigDecimal(getText(tag)).longValueExact();
        } catch (NumberFormatException | ArithmeticException e) {
            throw new RequestRefusal(Reason.INVALID_QUANTITY, name + " '" + getText(tag) + "' is not a 64-bit integer");
        }
    }

    public void requireValue(int tag, String rule, String... allowedValues) throws RequestRefusal {
        if (!Arrays.asList(allowedValues).contains(getText(tag))) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, rule);
        }
    }

    /** Refuses every field that {@code supportedTags} lacks, except an empty group. Group entries are not checked. */
    public void requireOnlyTags(BitSet supportedTags) throws RequestRefusal {
        for (int tag : tags) {
            if (!supportedTags.get(tag) && !isEmptyGroup(tag)) {
                throw createUnsupportedTagRefusal(tag);
            }
        }
    }

    private boolean isEmptyGroup(int tag) {
        return InboundMessage.getDictionary().getFieldType(tag) == FieldType.NUMINGROUP && getUnsignedInt(tag) == 0;
    }

    private int findIndex(int tag) {
        for (int index = 0; index < tags.length; index++) {
            if (tags[index] == tag) {
                return index;
            }
        }
        return -1;
    }

    private static RequestRefusal createUnsupportedTagRefusal(int tag) {
        return new RequestRefusal(
                Reason.INVALID_ARGUMENT,
                "tag " + tag + " (" + InboundMessage.getDictionary().getFieldName(tag) + ") is not supported");
    }

    /**
     * Returns the national number in {@code isin} with each possible amount of padding removed, or nothing for another
     * name.
     */
    private static List<String> listNationalNumbers(String isin) {
        Matcher matcher = ISIN.matcher(isin);
        if (!matcher.matches()) {
            return List.of();
        }
        return Stream.iterate(
                        matcher.group(1),
                        number -> number.length() >= MIN_NATIONAL_NUMBER_LENGTH,
                        number -> number.startsWith("0") ? number.substring(1) : "")
                .toList();
    }
}
