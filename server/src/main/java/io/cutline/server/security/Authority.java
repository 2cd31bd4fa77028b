package io.cutline.server.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority and first user, in a folder that has a folder for each host inside it. */
public final class Authority {
    private static final String KEY = "ca.key";
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);

    /** The longest that Apple's systems accept. */
    private static final Duration NODE_LIFE = Duration.ofDays(820);

    /** A certificate is dated back by this much, for machines whose clocks are behind. */
    private static final Duration CLOCK_SLACK = Duration.ofDays(2);

    private final Path folder;
    private final PrivateKey key;
    private final X509Certificate certificate;

    private Authority(Path folder) throws IOException {
        this.folder = folder;
        key = Pem.readKey(folder.resolve(KEY));
        certificate = Credentials.readAuthority(folder);
    }

    /** The one in the folder, which is made if there is none. */
    public static Authority in(Path folder) throws IOException, GeneralSecurityException {
        if (!Files.exists(Files.createDirectories(folder).resolve(Credentials.AUTHORITY))) {
            KeyPair keys = newKeys();
            X500Principal name = new X500Principal("CN=Cutline authority " + UUID.randomUUID());
            X509v3CertificateBuilder draft = draft(name, name, keys.getPublic(), AUTHORITY_LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            Pem.writeKey(folder.resolve(KEY), keys.getPrivate());
            Pem.writeCertificate(folder.resolve(Credentials.AUTHORITY), sign(draft, keys.getPrivate()));
        }
        return new Authority(folder);
    }

    public boolean hasFirstUser() {
        return Files.exists(folder.resolve(FirstUser.FILE));
    }

    public void setFirstUser(FirstUser user) throws IOException {
        Pem.writeSecret(folder.resolve(FirstUser.FILE), user.format());
    }

    /**
     * Makes or renews a node's folder, which is called by the first of its names.
     *
     * @param names the host names and addresses by which clients reach it. Those of loopback are added
     */
    public Path issue(List<String> names) throws IOException, GeneralSecurityException {
        GeneralName[] all = Stream.concat(names.stream(), Stream.of("localhost", "127.0.0.1"))
                .distinct()
                .map(Authority::hostName)
                .toArray(GeneralName[]::new);
        KeyPair keys = newKeys();
        KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubjectX500Principal(),
                        new X500Principal("CN=Cutline node"),
                        keys.getPublic(),
                        NODE_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(all))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
        Path node = Files.createDirectories(folder.resolve(names.getFirst()));
        Pem.writeKey(node.resolve(Credentials.KEY), keys.getPrivate());
        Pem.writeCertificate(node.resolve(Credentials.CERTIFICATE), sign(draft, key));
        Pem.writeCertificate(node.resolve(Credentials.AUTHORITY), certificate.getEncoded());
        Pem.writeSecret(node.resolve(FirstUser.FILE), FirstUser.read(folder).format());
        return node;
    }

    private static GeneralName hostName(String name) {
        if (IPAddress.isValid(name)) {
            return new GeneralName(GeneralName.iPAddress, name);
        }
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9.-]*")) {
            throw new IllegalArgumentException("[" + name + "] is neither a host name nor an address");
        }
        return new GeneralName(GeneralName.dNSName, name);
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, PublicKey key, Duration life)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        BigInteger serial = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        issuer, serial, Date.from(now.minus(CLOCK_SLACK)), Date.from(now.plus(life)), subject, key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static byte[] sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws IOException, GeneralSecurityException {
        try {
            return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                    .getEncoded();
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
