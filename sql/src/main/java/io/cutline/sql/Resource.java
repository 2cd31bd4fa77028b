package io.cutline.sql;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Reads the files that are packed beside a class. */
public final class Resource {
    private Resource() {}

    public static String text(Class<?> beside, String name) {
        try {
            return Resources.toString(beside.getResource(name), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
