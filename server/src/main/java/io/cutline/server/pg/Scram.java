package io.cutline.server.pg;

import com.google.common.primitives.Bytes;
import com.ongres.scram.common.ScramFunctions;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.server.security.Security;
import io.cutline.server.security.Users;
import io.cutline.server.security.Verifier;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of one SCRAM-SHA-256 login, bound to the TLS connection if the client can do that. */
record Scram(Security security, Input in, Output out) {
    private static final String PLAIN = "SCRAM-SHA-256";
    private static final String BOUND = "SCRAM-SHA-256-PLUS";
    private static final int OFFER = 10;
    private static final int CONTINUE = 11;
    private static final int FINAL = 12;
    private static final int MAX_MESSAGE_BYTES = 2048;
    private static final int NONCE_LENGTH = 24;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A client that starts with "y" believes that we cannot bind, so someone has changed our offer. */
    private static final Pattern FIRST =
            Pattern.compile("(?<header>n,,|p=tls-server-end-point,,)(?<bare>n=[^,]*,r=(?<nonce>[!-+--~]+))");

    private static final Pattern LAST = Pattern.compile("(?<bare>[^,]*,[^,]*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

    /** Throws unless the client knows this user's password. */
    Caller logIn(String user) {
        Users.Claim claim = security.users().claim(user);
        Verifier verifier = claim.verifier();
        out.authentication(OFFER, BOUND + "\0" + PLAIN + "\0\0");

        Message initial = reply();
        String mechanism = initial.string();
        Matcher first = parse(FIRST, initial.bytes(initial.int32()));
        String binding = binding(mechanism, first.group("header"));
        String nonce = first.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
        String challenge = "r=" + nonce + ",s=" + base64(verifier.salt()) + ",i=" + verifier.iterations();
        out.authentication(CONTINUE, challenge);

        Matcher last = parse(LAST, reply().rest());
        String exchange = String.join(",", first.group("bare"), challenge, last.group("bare"));
        if (!last.group("bare").equals("c=" + binding + ",r=" + nonce)
                || !verifier.isProvedBy(Base64.getDecoder().decode(last.group("proof")), exchange)) {
            throw claim.refusal();
        }
        out.authentication(FINAL, "v=" + base64(verifier.sign(exchange)));
        return claim.caller();
    }

    /** What the client must send back to show which connection it is on. */
    private String binding(String mechanism, String header) {
        boolean bound = header.startsWith("p");
        if (!mechanism.equals(bound ? BOUND : PLAIN)) {
            throw ErrorCode.PROTOCOL_VIOLATION.error("the SASL mechanism does not fit the SCRAM message");
        }
        byte[] bytes = header.getBytes(StandardCharsets.US_ASCII);
        return base64(bound ? Bytes.concat(bytes, security.certificateHash()) : bytes);
    }

    private Message reply() {
        if (in.type() != 'p') {
            throw ErrorCode.PROTOCOL_VIOLATION.error("expected a SASL response");
        }
        return in.message(MAX_MESSAGE_BYTES);
    }

    private static Matcher parse(Pattern pattern, ByteBuffer message) {
        Matcher matcher = pattern.matcher(Message.utf8(message));
        if (!matcher.matches()) {
            throw ErrorCode.PROTOCOL_VIOLATION.error("malformed SCRAM message");
        }
        return matcher;
    }

    private static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
