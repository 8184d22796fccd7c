package dev.mulberry.audit.check;

import dev.mulberry.audit.record.FixLog;
import dev.mulberry.audit.record.FixLog.Fields;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.Prices;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The valid record of a FIX order that is partly filled, replaced and cancelled. Tests then edit its messages. */
final class FixRecordBuilder {
    final Set<String> currentQuoteIds = new HashSet<>();
    final Set<String> resentIds = new HashSet<>();
    final List<String> requests =
            new ArrayList<>(List.of("35=D|11=1|54=1|38=10|44=100", "35=G|11=2|54=1|38=8|44=99", "35=F|11=3"));

    final List<HistoryEvent> history = new ArrayList<>(List.of(new HistoryEvent(
            new EventId(0, 0, 7),
            1,
            1,
            "FILL",
            1,
            1,
            2,
            2,
            Prices.parse("100"),
            4,
            RecordBuilder.createBookFields(0, 0),
            null,
            0)));
    final List<String> answers = new ArrayList<>(List.of(
            "35=8|150=F|11=1|37=1|38=10|14=4|151=6|17=x|527=a0-0-7|31=100|32=4|448=2",
            "35=AE|17=x",
            "35=8|150=5|11=2|37=1|38=8|14=4|151=4",
            "35=8|150=4|11=3|37=1|38=8|14=4|151=0"));
    final List<String> copies = new ArrayList<>(
            List.of("35=8|150=F|17=x|527=a0-0-7|31=100|32=4", "35=AE|17=x", "35=8|150=F|17=y|527=a0-1-7"));
    private final List<HistoryEvent> copiedHistory = List.copyOf(history);

    void replaceText(String text, String replacement) {
        answers.replaceAll(answer -> answer.replace(text, replacement));
    }

    /** Makes the fill that of a quote for {@code size}. */
    void convertToQuote(int size) {
        requests.clear();
        requests.add("35=S|117=1|133=100|135=" + size);
        answers.subList(2, answers.size()).clear();
        answers.add("35=AI|117=1");
    }

    void bustFill() {
        answers.remove("35=AE|17=x");
        answers.add("35=8|150=H|11=2|37=1|38=8|14=0|151=0|19=x|32=4");
    }

    void checkRecord(Findings findings) {
        findings.checkFixSession(
                new FixLog(1, parseMessages(requests), parseMessages(answers), resentIds, currentQuoteIds), history);
        findings.checkDropCopy(new FixLog(1, List.of(), parseMessages(copies), Set.of(), Set.of()), 0, copiedHistory);
    }

    private static List<Fields> parseMessages(List<String> messages) {
        return messages.stream()
                .map(message -> new Fields(Pattern.compile("(\\d+)=([^|]+)")
                        .matcher(message)
                        .results()
                        .collect(Collectors.toMap(field -> Integer.valueOf(field.group(1)), field -> field.group(2)))))
                .toList();
    }
}
