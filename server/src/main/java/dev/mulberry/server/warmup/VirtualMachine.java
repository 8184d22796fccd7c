package dev.mulberry.server.warmup;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The diagnostic commands of HotSpot that the warm-up needs. */
final class VirtualMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(VirtualMachine.class);

    private VirtualMachine() {}

    /** Returns how many methods are being compiled or wait for it. */
    static long countPendingCompilations() {
        return runCommand("compilerQueue")
                .lines()
                .filter(line -> line.contains("::"))
                .count();
    }

    static void trimNativeHeap() {
        runCommand("systemTrimNativeHeap");
    }

    private static String runCommand(String name) {
        try {
            ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
            return (String) ManagementFactory.getPlatformMBeanServer().invoke(commands, name, null, null);
        } catch (JMException e) {
            LOGGER.debug("the JVM has no diagnostic command {}", name, e);
            return "";
        }
    }
}
