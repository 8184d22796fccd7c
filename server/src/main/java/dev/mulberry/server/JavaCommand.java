package dev.mulberry.server;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command line of another JVM that runs the same JDK as this one. */
public final class JavaCommand {
    private JavaCommand() {}

    public static String getCurrentClassPath() {
        return System.getProperty("java.class.path");
    }

    /** Uses the class path of this JVM. */
    public static List<String> buildCommand(List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
        return buildCommand(jvmOptions, getCurrentClassPath(), mainClass, arguments);
    }

    public static List<String> buildCommand(
            List<String> jvmOptions, String classPath, Class<?> mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        if (!classPath.equals(getCurrentClassPath())) {
            // Releases up to 0.6.0 use slf4j-simple, which otherwise logs no time.
            command.add("-Dorg.slf4j.simpleLogger.showDateTime=true");
            command.add("-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        }
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", classPath, mainClass.getName()));
        command.addAll(arguments);
        return command;
    }
}
