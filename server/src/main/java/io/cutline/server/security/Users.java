package io.cutline.server.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.cutline.cluster.meta.Logins;
import io.cutline.cluster.state.Author;
import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.Role;
import io.cutline.cluster.state.User;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
<<<<<<< HEAD
import java.util.concurrent.CompletionException;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
import java.util.concurrent.ConcurrentHashMap;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
import java.util.concurrent.Semaphore;
<<<<<<< HEAD
import java.util.function.Supplier;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
import java.util.function.BinaryOperator;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)

/** Who may log in to this node: the first user, and those in the metadata. Thread-safe. */
public final class Users {
    private static final int MAX_REMEMBERED = 10_000;

    /** A name that is yet to be proved. An unknown one gets a decoy, so that a stranger cannot tell which exist. */
<<<<<<< HEAD
    public record Claim(Verifier verifier, Caller caller) {
        public CutlineException refusal() {
            return refusalOf(caller);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    public record Claim(Verifier verifier, Caller caller) {
        public CutlineException refusal() {
            return ErrorCode.UNAUTHENTICATED.error("password authentication failed for user \"", caller.name(), "\"");
=======
    public record Claim(Verifier verifier, Caller caller, boolean exists) {
        public Refusal refusal() {
            return new Refusal(this);
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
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

    /** A user's own rights together with those of its roles, and the strictest of their limits. */
    private record Access(Rights rights, Map<Limit.Resource, Limit> limits) {
        static Access of(User user, Map<String, Role> roles) {
            Rights rights = user.rights();
            Map<Limit.Resource, Limit> limits = new EnumMap<>(Limit.Resource.class);
            for (String name : Sets.intersection(user.roles(), roles.keySet())) {
                rights = rights.plus(roles.get(name).rights());
                roles.get(name)
                        .limits()
                        .forEach((resource, value) -> limits.merge(
                                resource,
                                new Limit(resource, value, name),
                                BinaryOperator.minBy(Comparator.comparingLong(Limit::value))));
            }
            return new Access(rights, limits);
        }
    }

    /** What has been worked out from one version of the metadata, by user. */
    private record Resolved(long version, Map<User, Access> byUser) {}

    private final FirstUser first;
    private final Catalog catalog;
    private final Logins logins;
    private final HashFunction fingerprints = Hashing.hmacSha256(new SecureRandom().generateSeed(32));

    /** Fingerprints of a verifier together with the password that matched it, under a key that is only in memory. */
    private final Cache<HashCode, Boolean> matched =
            CacheBuilder.newBuilder().maximumSize(MAX_REMEMBERED).build();

    /** However many guess at once, they get one core. */
    private final Semaphore hashing = new Semaphore(1, true);

<<<<<<< HEAD
    public Users(FirstUser first, Catalog catalog, Logins logins) {
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    public Users(FirstUser first, Catalog catalog) {
=======
    private volatile Resolved resolved = new Resolved(-1, new ConcurrentHashMap<>());

    public Users(FirstUser first, Catalog catalog) {
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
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
        return state.withAccess(all, state.roles());
    }

    /** The caller has the user's rights of the moment, and none once the user is deleted or has another password. Limits stay even then. */
    public Claim claim(String name) {
        if (!isFirst(name)) {
            requireCurrent();
        }
        return find(name)
<<<<<<< HEAD
                .map(user -> new Claim(Verifier.parse(user.verifier()), callerOf(name, user)))
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
                .map(user -> new Claim(Verifier.parse(user.verifier()), new Caller(name, () -> rightsNow(name, user))))
=======
                .map(user -> new Claim(
                        Verifier.parse(user.verifier()),
                        new Caller(
                                name,
                                () -> rightsNow(name, user),
                                () -> access(find(name).orElse(user)).limits(),
                                Audit.NONE),
                        true))
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
                .orElseGet(() -> new Claim(
                        Verifier.parse(first.verifier()).decoyFor(name), new Caller(name, () -> Rights.NONE), false));
    }

    /**
     * For a protocol that sends the password with every request. Only the first time costs a slow hash.
     *
     * @param checkpoint throws if the client has gone while it waited for its turn. Else those that leave would queue without limit
     */
    public Caller logIn(String name, String password, Runnable checkpoint) {
        Claim claim = claim(name);
        HashCode fingerprint = fingerprints
                .newHasher()
                .putBytes(claim.verifier().storedKey())
                .putUnencodedChars(password)
                .hash();
        if (matched.getIfPresent(fingerprint) == null) {
            if (!matchesSlowly(claim.verifier(), password, checkpoint)) {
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

    /** False only if a change to this user has nothing to take away. */
    public boolean mayExist(String name) {
        return catalog.sync()
                .handle((state, failure) -> failure != null || state.users().containsKey(name))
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

    private boolean matchesSlowly(Verifier verifier, String password, Runnable checkpoint) {
        hashing.acquireUninterruptibly();
        try {
            checkpoint.run();
            return verifier.matches(password);
        } finally {
            hashing.release();
        }
    }

<<<<<<< HEAD
    private Caller callerOf(String name, User atLogin) {
        Supplier<Optional<User>> current =
                () -> find(name).filter(now -> now.verifier().equals(atLogin.verifier()));
        return new Caller(
                name,
                () -> current.get().map(User::rights).orElse(Rights.NONE),
                () -> current.get().isPresent());
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    private Rights rightsNow(String name, User atLogin) {
        return find(name)
                .filter(now -> now.verifier().equals(atLogin.verifier()))
                .map(User::rights)
                .orElse(Rights.NONE);
=======
    private Rights rightsNow(String name, User atLogin) {
        return find(name)
                .filter(now -> now.verifier().equals(atLogin.verifier()))
                .map(now -> access(now).rights())
                .orElse(Rights.NONE);
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
    }

    private Access access(User user) {
        if (user.roles().isEmpty()) {
            return new Access(user.rights(), Map.of());
        }
        ClusterState state = catalog.state();
        Resolved known = resolved;
        if (known.version() != state.version()) {
            known = new Resolved(state.version(), new ConcurrentHashMap<>());
            resolved = known;
        }
        return known.byUser().computeIfAbsent(user, _ -> Access.of(user, state.roles()));
    }

    private Optional<User> find(String name) {
        return isFirst(name)
<<<<<<< HEAD
                ? Optional.of(new User(first.verifier(), Rights.ALL))
                : Optional.ofNullable(logins.users().get(name));
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
                ? Optional.of(new User(first.verifier(), Rights.ALL))
                : Optional.ofNullable(catalog.state().users().get(name));
=======
                ? Optional.of(new User(first.verifier(), Rights.ALL, Set.of()))
                : Optional.ofNullable(catalog.state().users().get(name));
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
    }
}
