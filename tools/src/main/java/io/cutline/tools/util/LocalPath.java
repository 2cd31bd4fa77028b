package io.cutline.tools.util;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads the paths on a command line. {@code s3://bucket/x} is a valid path too, but nobody means the folder {@code s3:}. */
final class LocalPath {
    private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/");

    private LocalPath() {}

    static Path parse(String argument) {
        if (URL.matcher(argument).lookingAt()) {
            throw new TypeConversionException(argument + " is a URL, and only local files and folders are supported."
                    + " Copy to or from the store with its own tool, or mount it");
        }
        return Path.of(argument);
    }
}
