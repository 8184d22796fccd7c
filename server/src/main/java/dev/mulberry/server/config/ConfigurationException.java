package dev.mulberry.server.config;

/** A configuration that cannot be used. The message names the file, the line if there is one, and the cause. */
public class ConfigurationException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
