package io.cutline.server.cli;

import io.cutline.server.security.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * How a command gets into a secured cluster. The password comes from the environment, since anyone can read a command line.
 *
 * @param authorization the value of the header of that name
 */
record Login(SSLContext tls, String authorization) {
    /** The variable that names a security folder. For a client it need hold only {@code ca.pem}. */
    static final String FOLDER_VARIABLE = "CUTLINE_SECURITY";

    static Optional<Path> folder() {
        return variable(FOLDER_VARIABLE).map(Path::of);
    }

    static String user() {
        return variable("CUTLINE_USER").orElse("admin");
    }

    static Optional<String> password() {
        return variable("CUTLINE_PASSWORD");
    }

    /** Trusts only the authority in this folder. */
    static Login trusting(Path folder) {
        String password = password()
                .orElseThrow(() -> new IllegalArgumentException(
                        "this cluster is secured: set CUTLINE_PASSWORD, and CUTLINE_USER unless it is admin"));
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry("authority", Credentials.readAuthority(folder));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, trust.getTrustManagers(), null);
            return new Login(
                    tls,
                    "Basic "
                            + Base64.getEncoder()
                                    .encodeToString((user() + ":" + password).getBytes(StandardCharsets.UTF_8)));
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read the authority's certificate in " + folder + ": " + e, e);
        }
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
    }
}
