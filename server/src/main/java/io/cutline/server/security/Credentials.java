package io.cutline.server.security;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.cutline.cluster.meta.Logins;
import io.cutline.metadata.MetadataView;
import io.cutline.net.transport.PeerTls;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** The contents of one node's security folder, which {@link Authority} makes. */
public record Credentials(PrivateKey key, X509Certificate certificate, X509Certificate authority, FirstUser firstUser) {
    static final String AUTHORITY = "ca.pem";
    static final String CERTIFICATE = "node.pem";
    static final String KEY = "node.key";

    /** @throws IOException with a message for the operator */
    public static Credentials read(Path folder) throws IOException {
        if (!Files.exists(folder.resolve(CERTIFICATE))) {
            throw new IOException("there is no " + CERTIFICATE + " in " + folder
                    + "; name the folder that `cutline security` made for this host");
        }
        X509Certificate authority = readAuthority(folder);
        X509Certificate certificate = Pem.readCertificate(folder.resolve(CERTIFICATE));
        try {
            certificate.checkValidity();
            certificate.verify(authority.getPublicKey());
        } catch (GeneralSecurityException e) {
            throw new IOException(
                    folder.resolve(CERTIFICATE) + " is out of date, or not signed by " + AUTHORITY + ": "
                            + e.getMessage(),
                    e);
        }
        return new Credentials(Pem.readKey(folder.resolve(KEY)), certificate, authority, FirstUser.read(folder));
    }

    /** The one file of the folder that a client needs. */
    public static X509Certificate readAuthority(Path folder) throws IOException {
        return Pem.readCertificate(folder.resolve(AUTHORITY));
    }

    public PeerTls forPeers() throws IOException {
        return new PeerTls(key, certificate, authority);
    }

    public Security forClients(MetadataView catalog, Logins logins) throws IOException {
        try {
            return new Security(
                    SslContextBuilder.forServer(key, certificate)
                            .protocols("TLSv1.3", "TLSv1.2")
                            .build(),
                    TlsServerEndpoint.getChannelBindingHash(certificate),
                    new Users(firstUser, catalog, logins));
        } catch (GeneralSecurityException e) {
            throw new IOException(CERTIFICATE + " cannot be used: " + e.getMessage(), e);
        }
    }

    /** Without the key. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
