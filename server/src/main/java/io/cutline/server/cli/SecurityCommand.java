package io.cutline.server.cli;

import io.cutline.server.security.Authority;
import io.cutline.server.security.FirstUser;
import io.cutline.server.security.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes all that a secured cluster needs to start. */
@Command(
        name = "security",
        description = {
            "Makes a certificate authority, the first user, and a folder for each node.",
            "Run again, it keeps the authority and the user, and adds or renews the nodes named. "
                    + "The password is CUTLINE_PASSWORD, or else a random one that is shown once."
        })
final class SecurityCommand implements Callable<Integer> {
    private static final int RANDOM_PASSWORD_BYTES = 18;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to put them. Keep it secret.")
    Path dir;

    @Option(names = "--user", paramLabel = "NAME", description = "The first user, an admin. Default: ${DEFAULT-VALUE}.")
    String user = Login.user();

    @Parameters(
            paramLabel = "HOST",
            arity = "1..*",
            description = "A node as clients reach it, such as db1, or db1,10.0.0.1 for one with several names.")
    List<String> hosts;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        Authority authority = Authority.in(dir);
        if (!authority.hasFirstUser()) {
            String password = Login.password().orElseGet(SecurityCommand::randomPassword);
            authority.setFirstUser(new FirstUser(user, Verifier.of(password).format()));
            System.out.println("user:     " + user);
            System.out.println("password: " + (Login.password().isPresent() ? "as in CUTLINE_PASSWORD" : password));
        }
        for (String host : hosts) {
            System.out.println("for " + host + ": --security " + authority.issue(List.of(host.split(",", -1))));
        }
        System.out.println("for clients: " + dir.resolve("ca.pem"));
        return 0;
    }

    private static String randomPassword() {
        byte[] bytes = new byte[RANDOM_PASSWORD_BYTES];
        new SecureRandom().nextBytes(bytes);
        return Base64.getUrlEncoder().encodeToString(bytes);
    }
}
