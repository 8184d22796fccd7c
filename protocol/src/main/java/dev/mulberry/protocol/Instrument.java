package dev.mulberry.protocol;

/** A tradable instrument. Its id, symbol and shard are the same at every site and never change. */
public record Instrument(int id, String symbol, int shard) {
    /** Returns whether {@code symbol} is 1 to 16 printable ASCII characters with no space at either end. */
    public static boolean isValidSymbol(String symbol) {
        return !symbol.isEmpty()
                && symbol.length() <= Protocol.MAX_SYMBOL_LENGTH
                && symbol.chars().allMatch(character -> character >= ' ' && character <= '~')
                && symbol.strip().length() == symbol.length();
    }

    public static String describeInvalidSymbol(String symbol) {
        return "symbol '" + symbol + "' is not 1 to " + Protocol.MAX_SYMBOL_LENGTH + " printable ASCII characters";
    }
}
