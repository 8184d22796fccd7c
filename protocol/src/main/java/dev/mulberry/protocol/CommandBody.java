package dev.mulberry.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * The body of an operator request: UTF-8 rows of arguments, with a tab between arguments and a line feed after each
 * row. No argument may contain a control character, so the format needs no escapes.
 */
public final class CommandBody {
    private CommandBody() {}

    public static byte[] encodeRows(List<List<String>> rows) {
        StringBuilder body = new StringBuilder();
        for (List<String> row : rows) {
            for (String argument : row) {
                if (argument.chars().anyMatch(Character::isISOControl)) {
                    throw new IllegalArgumentException("argument " + (row.indexOf(argument) + 1) + " of row "
                            + (rows.indexOf(row) + 1) + " contains a control character");
                }
            }
            body.append(String.join("\t", row)).append('\n');
        }
        return body.toString().getBytes(UTF_8);
    }

    public static List<List<String>> decodeRows(byte[] body) {
        return new String(body, UTF_8)
                .lines()
                .map(line -> List.of(line.split("\t", -1)))
                .toList();
    }
}
