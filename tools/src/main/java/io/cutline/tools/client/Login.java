package io.cutline.tools.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * How to get into a secured cluster.
 *
 * @param authority the certificate that signed the nodes' own
 */
public record Login(Path authority, String user, String password) {
    /** Present if CUTLINE_SECURITY names a folder, which also secures the nodes that this process starts. */
    static final Optional<Login> GIVEN = Optional.ofNullable(System.getenv("CUTLINE_SECURITY"))
            .filter(folder -> !folder.isEmpty())
            .map(folder -> new Login(
                    Path.of(folder, "ca.pem"),
                    System.getenv().getOrDefault("CUTLINE_USER", "admin"),
                    System.getenv().getOrDefault("CUTLINE_PASSWORD", "")));

    /** The query string of a JDBC URL. It lacks the password, since errors quote URLs. */
    public String jdbcParameters() {
        return "sslmode=verify-full&sslrootcert=%s&user=%s".formatted(escape(authority.toString()), escape(user));
    }

    /** The value of the HTTP header of that name. */
    public String authorization() {
        return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(StandardCharsets.UTF_8));
    }

    public SSLContext tls() {
        try (InputStream certificate = Files.newInputStream(authority)) {
            KeyStore trusted = KeyStore.getInstance("PKCS12");
            trusted.load(null, null);
            trusted.setCertificateEntry(
                    "cutline", CertificateFactory.getInstance("X.509").generateCertificate(certificate));
            var managers = TrustManagerFactory.getInstance("PKIX");
            managers.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, managers.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot trust " + authority, e);
        }
    }

    private static String escape(String value) {
        return URLEncoder.encode(value, StandardCharsets.UTF_8);
    }
}
