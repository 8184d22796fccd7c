package dev.mulberry.cli.venue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * A change that any site can commit by itself. It prints the command that gives the same change at a partitioned site.
 */
abstract class SiteChangeCommand extends ChangeCommand {
    private static final Pattern UNQUOTED_ARGUMENT = Pattern.compile("[A-Za-z0-9._:/@+,-]+");

    /** Returns the options, by name, that the command for another site needs whether or not this one was given them. */
    Map<String, String> getRepeatOptions() {
        return Map.of();
    }

    @Override
    final String describeRemedy(List<String> pendingSites) {
        return pendingSites.stream()
                .map(site -> "\n  " + formatCommandLine(site))
                .collect(Collectors.joining("", " To give the same change there, run:", ""));
    }

    private String formatCommandLine(String site) {
        CommandSpec spec = getSpec();
        Map<String, String> replacedOptions = new LinkedHashMap<>(Map.of("--site", site));
        replacedOptions.putAll(getRepeatOptions());
        List<String> arguments = new ArrayList<>();
        for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
            if (!replacedOptions.containsKey(option.longestName())) {
                arguments.addAll(formatOption(option));
            }
        }
        replacedOptions.forEach((name, value) -> arguments.addAll(List.of(name, value)));
        List<String> parameters = spec.positionalParameters().stream()
                .flatMap(parameter -> parameter.originalStringValues().stream())
                .toList();
        if (parameters.stream().anyMatch(parameter -> parameter.startsWith("-"))) {
            arguments.add("--");
            arguments.addAll(parameters);
        } else {
            arguments.addAll(0, parameters);
        }
        return arguments.stream()
                .map(SiteChangeCommand::quoteArgument)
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
