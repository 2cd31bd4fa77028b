package io.cutline.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The admin whom every node has in a file, and not in the metadata. It can therefore log in before the cluster has
 * formed, and when the metadata is what needs repair.
 */
public record FirstUser(String name, String verifier) {
    static final String FILE = "first-user";

    public FirstUser {
        Users.checkName(name);
        Verifier.parse(verifier);
    }

    static FirstUser read(Path folder) throws IOException {
        String[] fields = Files.readString(folder.resolve(FILE)).strip().split(" ", 2);
        if (fields.length != 2) {
            throw new IOException(folder.resolve(FILE) + " should hold a name and the hash of a password");
        }
        return new FirstUser(fields[0], fields[1]);
    }

    String format() {
        return name + " " + verifier + "\n";
    }
}
