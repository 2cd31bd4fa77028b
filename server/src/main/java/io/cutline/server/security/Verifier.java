package io.cutline.server.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import com.ongres.stringprep.Tables;
import io.cutline.core.ErrorCode;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;

/** What is kept of a password: its salted SCRAM-SHA-256 keys (RFC 5802). They can check a login, and cannot make one. */
public record Verifier(int iterations, byte[] salt, byte[] storedKey, byte[] serverKey) {
    /** As in PostgreSQL. A client of that protocol does this work itself, each time it connects. */
    private static final int ITERATIONS = 4096;

    private static final int SALT_BYTES = 16;
    private static final int MIN_PASSWORD_LENGTH = 8;
    private static final int MAX_PASSWORD_LENGTH = 256;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** With a new salt. */
    public static Verifier of(String password) {
        if (!hasValidLength(password)) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a password has ", MIN_PASSWORD_LENGTH, " to ", MAX_PASSWORD_LENGTH, " characters");
        } else if (password.contains("\u200b")) {
            throw ErrorCode.BAD_REQUEST.error("a password cannot have U+200B, which drivers read in different ways");
        }
        return derive(password, ScramFunctions.salt(SALT_BYTES, RANDOM), ITERATIONS);
    }

    /** Reads {@link #format}. */
    static Verifier parse(String text) {
        String[] parts = text.split("[$:]", -1);
        if (parts.length != 5) {
            throw new IllegalArgumentException("this is not the hash of a password");
        }
        Base64.Decoder base64 = Base64.getDecoder();
        return new Verifier(
                Integer.parseInt(parts[1]), base64.decode(parts[2]), base64.decode(parts[3]), base64.decode(parts[4]));
    }

    /** In PostgreSQL's notation. */
    public String format() {
        Base64.Encoder base64 = Base64.getEncoder();
        return "SCRAM-SHA-256$%s:%s$%s:%s"
                .formatted(
                        iterations,
                        base64.encodeToString(salt),
                        base64.encodeToString(storedKey),
                        base64.encodeToString(serverKey));
    }

    /** Takes milliseconds. */
    boolean matches(String password) {
        return hasValidLength(password)
                && MessageDigest.isEqual(storedKey, derive(password, salt, iterations).storedKey);
    }

    /** Whether a client that made this proof of this exchange knows the password. */
    public boolean isProvedBy(byte[] proof, String exchange) {
        return proof.length == storedKey.length
                && ScramFunctions.verifyClientProof(SCRAM_SHA_256, proof, storedKey, exchange);
    }

    /** The server's own proof. */
    public byte[] sign(String exchange) {
        return ScramFunctions.serverSignature(SCRAM_SHA_256, serverKey, exchange);
    }

    /** One that no password matches, and that looks the same for this name on every node that has this verifier. */
    Verifier decoyFor(String name) {
        byte[] noise = sign("decoy " + name);
        return new Verifier(ITERATIONS, Arrays.copyOf(noise, SALT_BYTES), noise, noise);
    }

    /** Clients leave out invisible characters, so some other must be there. */
    private static boolean hasValidLength(String password) {
        return password.length() >= MIN_PASSWORD_LENGTH
                && password.length() <= MAX_PASSWORD_LENGTH
                && !password.codePoints().allMatch(Tables::mapToNothing);
    }

    private static Verifier derive(String password, byte[] salt, int iterations) {
        byte[] salted = ScramFunctions.saltedPassword(
                SCRAM_SHA_256, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, iterations);
        return new Verifier(
                iterations,
                salt,
                ScramFunctions.storedKey(SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, salted)),
                ScramFunctions.serverKey(SCRAM_SHA_256, salted));
    }
}
