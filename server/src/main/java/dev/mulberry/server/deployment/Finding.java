package dev.mulberry.server.deployment;

import java.util.Locale;

/** The result of one check of a host. Unless it is OK, {@code message} ends with what to do. */
public record Finding(Severity severity, String subject, String message) {
    /** How a finding affects a node on this host. */
    public enum Severity {
        OK,
        /** The node runs, but may miss its latency or capacity targets. */
        WARNING,
        /** The node cannot start or cannot take orders. */
        ERROR
    }

    static Finding warnUnless(boolean passed, String subject, String observation, String advice) {
        return evaluateCheck(passed ? Severity.OK : Severity.WARNING, subject, observation, advice);
    }

    static Finding failUnless(boolean passed, String subject, String observation, String advice) {
        return evaluateCheck(passed ? Severity.OK : Severity.ERROR, subject, observation, advice);
    }

    static String formatMillis(long nanos) {
        return String.format(Locale.ROOT, "%.2f ms", nanos / 1e6);
    }

    private static Finding evaluateCheck(Severity severity, String subject, String observation, String advice) {
        return new Finding(severity, subject, severity == Severity.OK ? observation : observation + "; " + advice);
    }
}
