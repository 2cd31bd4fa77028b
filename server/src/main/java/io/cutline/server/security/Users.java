package io.cutline.server.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.cutline.cluster.meta.Logins;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Rights;
import io.cutline.metadata.Access;
import io.cutline.metadata.Author;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.User;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Who may log in to this node: the first user, and those in the metadata. Thread-safe. */
public final class Users {
    private static final int MAX_REMEMBERED = 10_000;

    /** A name that is yet to be proved. An unknown one gets a decoy, so that a stranger cannot tell which exist. */
    public record Claim(Verifier verifier, Caller caller, boolean exists) {
        public Refusal refusal() {
            return new Refusal(this);
        }
    }

    /** A wrong name or password. The client is not told which. */
    public static final class Refusal extends CutlineException {
        private final transient Claim claim;

        private Refusal(Claim claim) {
            super(ErrorCode.UNAUTHENTICATED, "password authentication failed for user \"" + claim.caller.name() + "\"");
            this.claim = claim;
        }

        /** A name that is nobody's is left out, as it may well be a password that was typed in the wrong place. */
        public void logTo(AuditLog log, String protocol, String address) {
            log.of(Optional.of(claim.caller.name()).filter(_ -> claim.exists), protocol, address)
                    .log(Audit.Event.LOGIN_FAILED, Map.of("reason", claim.exists ? "wrong password" : "unknown user"));
        }
    }

    /** What has been worked out from one version of the metadata, by user. */
    private record Resolved(long version, Map<User, Access> byUser) {}

    private final FirstUser first;
    private final MetadataView catalog;
    private final Logins logins;
    private final HashFunction fingerprints = Hashing.hmacSha256(new SecureRandom().generateSeed(32));

    /** Fingerprints of a verifier together with the password that matched it, under a key that is only in memory. */
    private final Cache<HashCode, Boolean> matched =
            CacheBuilder.newBuilder().maximumSize(MAX_REMEMBERED).build();

    private final LoginQueue hashing = new LoginQueue();

    private volatile Resolved resolved = new Resolved(-1, new ConcurrentHashMap<>());

    public Users(FirstUser first, MetadataView catalog, Logins logins) {
        this.first = first;
        this.catalog = catalog;
        this.logins = logins;
    }

    public static void checkName(String name) {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._@-]{0,62}")) {
            throw ErrorCode.BAD_REQUEST.error(
                    "the name of a user or a role is 1 to 63 letters, digits and signs out of . _ @ -");
        }
    }

    public boolean isFirst(String name) {
        return name.equals(first.name());
    }

    /** The metadata with every acknowledged change, and with the first user among its users. */
    public ClusterState all() {
        ClusterState state = catalog.sync().join();
        Map<String, User> all = new TreeMap<>(state.users());
        all.put(first.name(), find(first.name()).orElseThrow());
        return state.withUsers(all);
    }

    /** The caller has the user's rights of the moment, and none once the user is deleted, is suspended or has another password. Limits stay even then. */
    public Claim claim(String name) {
        if (!isFirst(name)) {
            requireCurrent();
        }
        return find(name)
                .map(user -> new Claim(Verifier.parse(user.verifier()), callerOf(name, user), true))
                .orElseGet(() -> new Claim(
                        Verifier.parse(first.verifier()).decoyFor(name), new Caller(name, () -> Rights.NONE), false));
    }

    /**
     * For a protocol that sends the password with every request. Only the first time costs a slow hash.
     *
     * @param checkpoint throws if the client has gone while it waited for its turn. Else those that leave would queue without limit
     */
    public Caller logIn(String name, String password, String host, Runnable checkpoint) {
        Claim claim = claim(name);
        HashCode fingerprint = fingerprints
                .newHasher()
                .putBytes(claim.verifier().storedKey())
                .putUnencodedChars(password)
                .hash();
        if (matched.getIfPresent(fingerprint) == null) {
            boolean matches = hashing.inTurn(host, name, () -> {
                checkpoint.run();
                return claim.verifier().matches(password);
            });
            if (!matches) {
                throw claim.refusal();
            }
            matched.put(fingerprint, true);
        }
        return claim.caller();
    }

    /** Empty for the first user, whom nothing in the metadata can change. Throws if the caller's login has ended. */
    public Optional<Author> authorOf(Caller caller) {
        // In this order: a verifier that has been replaced never comes back.
        Optional<Author> author = find(caller.name()).map(user -> new Author(caller.name(), user.verifier()));
        if (!caller.loginHolds().getAsBoolean()) {
            throw refusalOf(caller);
        }
        return author.filter(_ -> !isFirst(caller.name()));
    }

    /** False only if the newest state has no user or role of this name. */
    public boolean mayExist(String name) {
        return catalog.sync()
                .handle((state, failure) -> failure != null
                        || state.users().containsKey(name)
                        || state.roles().containsKey(name))
                .join();
    }

    /** Returns once no node can go by what a change has just taken away. */
    public void awaitKnown() {
        logins.awaitKnown().join();
    }

    private void requireCurrent() {
        if (catalog.state().version() == 0) {
            throw ErrorCode.UNAVAILABLE.error("this node has not joined its cluster yet, so it knows no users");
        }
        try {
            logins.current().join();
        } catch (CompletionException e) {
            throw CutlineException.of(e);
        }
    }

    private static CutlineException refusalOf(Caller caller) {
        return ErrorCode.UNAUTHENTICATED.error("password authentication failed for user \"", caller.name(), "\"");
    }

    private Caller callerOf(String name, User atLogin) {
        Predicate<User> holds = now -> now.verifier().equals(atLogin.verifier());
        return new Caller(
                name,
                () -> {
                    // A connection may stay open for longer than any change to its user waits.
                    if (!isFirst(name) && !catalog.holdsWriteLease()) {
                        throw ErrorCode.UNAVAILABLE.error(
                                "this node has not heard from the metadata's leader for too long to tell what a user may do");
                    }
                    Logins.Known known = logins.known();
                    return find(name, known)
                            .filter(holds)
                            .map(now -> access(now, known).rights())
                            .orElse(Rights.NONE);
                },
                () -> find(name).filter(holds).isPresent(),
                () -> access(find(name).orElse(atLogin), logins.known()).limits(),
                () -> isFirst(name) ? CompletableFuture.completedFuture(null) : logins.current(),
                Audit.NONE);
    }

    private Access access(User user, Logins.Known state) {
        if (user.roles().isEmpty()) {
            return new Access(user.rights(), Map.of());
        }
        Resolved known = resolved;
        if (known.version() != state.version()) {
            known = new Resolved(state.version(), new ConcurrentHashMap<>());
            resolved = known;
        }
        return known.byUser().computeIfAbsent(user, _ -> Access.of(user, state.roles()));
    }

    private Optional<User> find(String name) {
        return find(name, logins.known());
    }

    private Optional<User> find(String name, Logins.Known known) {
        return isFirst(name)
                ? Optional.of(new User(first.verifier(), Rights.ALL))
                : Optional.ofNullable(known.users().get(name)).filter(user -> !user.suspended());
    }
}
