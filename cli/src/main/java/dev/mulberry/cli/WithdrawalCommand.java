package dev.mulberry.cli;

import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** A close or a disable. Its id lets the operator give the same one at a partitioned site. */
abstract class WithdrawalCommand extends ChangeCommand {
    private static final String ID_OPTION = "--id";
    private static final String SITE_OPTION = "--site";
    private static final Pattern UNQUOTED_ARGUMENT = Pattern.compile("[A-Za-z0-9._:/@+,-]+");

    @Option(
            names = ID_OPTION,
            paramLabel = "ID",
            description = "Commands with one id run once, even on both sides of a partition. Default: a random id.")
    private String id = "";

    abstract CompletableFuture<String> sendWithdrawal(Administration administration, String id);

    @Override
    final CompletableFuture<String> sendChange(Session session) {
        if (!getSpec().commandLine().getParseResult().hasMatchedOption(ID_OPTION)) {
            id = Administration.generateId();
            // Printed first, so that a command whose outcome stays unknown can be repeated.
            printNote("Using " + ID_OPTION + " " + id);
        }
        return sendWithdrawal(new Administration(session), id);
    }

    @Override
    final String describeRemedy(List<String> pendingSites) {
        return pendingSites.stream()
                .map(site -> "\n  " + formatCommandLine(site))
                .collect(Collectors.joining("", "To give the same change there, run:", ""));
    }

    private String formatCommandLine(String site) {
        CommandSpec spec = getSpec();
        List<String> arguments = new ArrayList<>();
        spec.positionalParameters().forEach(parameter -> arguments.addAll(parameter.originalStringValues()));
        for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
            if (!Set.of(ID_OPTION, SITE_OPTION).contains(option.longestName())) {
                arguments.addAll(formatOption(option));
            }
        }
        arguments.addAll(List.of(SITE_OPTION, site, ID_OPTION, id));
        return arguments.stream()
                .map(WithdrawalCommand::quoteArgument)
                .collect(Collectors.joining(" ", spec.qualifiedName() + " ", ""));
    }

    private static List<String> formatOption(OptionSpec option) {
        if (option.typeInfo().isBoolean()) {
            return option.<Boolean>getValue() ? List.of(option.longestName()) : List.of();
        }
        return List.of(option.longestName(), option.originalStringValues().getLast());
    }

    private static String quoteArgument(String argument) {
        return UNQUOTED_ARGUMENT.matcher(argument).matches() ? argument : "'" + argument.replace("'", "'\\''") + "'";
    }
}
