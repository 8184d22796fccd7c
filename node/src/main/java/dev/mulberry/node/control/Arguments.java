package dev.mulberry.node.control;

import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.function.Function;

/**
 * One row of an operator command's arguments. A missing argument is empty; a bad one throws {@link CommandException}.
 */
public record Arguments(List<String> values) {
    /** Returns the row of a command that changes one thing. It refuses more, of which it would apply only the first. */
    public static Arguments requireOneRow(List<Arguments> rows) {
        if (rows.size() != 1) {
            throw new CommandException(
                    "this command takes one row of arguments, not " + rows.size() + "; nothing changed");
        }
        return rows.getFirst();
    }

    public String getText(int index) {
        return index < values.size() ? values.get(index) : "";
    }

    /** Returns an integer from 0 to {@code maxValue}, or {@code defaultValue} if the argument is empty. */
    public long getNumber(int index, String name, long maxValue, long defaultValue) {
        if (getText(index).isEmpty()) {
            return defaultValue;
        }
        long number = parseArgument(index, name, Long::parseLong);
        if (number < 0 || number > maxValue) {
            throw new CommandException(name + " must be 0 to " + maxValue + ": " + number);
        }
        return number;
    }

    public int getSite(int index) {
        return parseArgument(index, "site", NodeId::parseSiteName);
    }

    public int getNodeId(int index) {
        return parseArgument(index, "node", NodeId::parseName);
    }

    /** Applies {@code parser}, which reports bad input with an {@link IllegalArgumentException}. */
    public <T> T parseArgument(int index, String name, Function<String, T> parser) {
        try {
            return parser.apply(getText(index));
        } catch (IllegalArgumentException e) {
            throw new CommandException("invalid " + name + ": " + e.getMessage());
        }
    }
}
