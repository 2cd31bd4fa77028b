package io.cutline.sql.parse;

import com.google.common.collect.Maps;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.AccessChange.Expect;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.Accounts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** CREATE, ALTER and DROP of a ROLE or a USER, and GRANT and REVOKE. Unlike in PostgreSQL, a role never logs in. */
final class AccessParser {
    private static final Map<String, Right> PRIVILEGES = Map.of(
            "monitor",
            Right.MONITOR,
            "select",
            Right.READ,
            "read",
            Right.READ,
            "write",
            Right.WRITE,
            "admin",
            Right.ADMIN,
            "all",
            Right.ADMIN);

    /** A write right covers all three, so one alone would give more than it says. */
    private static final Set<String> KINDS_OF_WRITE = Tokens.words("insert update delete");

    private static final int MOST_CHARACTERS = 4000;
    private static final int MOST_CHANGES = 2000;

    private final Tokens tokens;
    private final int start;

    AccessParser(Tokens tokens) {
        this.tokens = tokens;
        start = tokens.mark();
    }

    static boolean comesNext(Tokens tokens) {
        return tokens.sees("grant")
                || tokens.sees("revoke")
                || (tokens.peek().isIn(Set.of("create", "alter", "drop"))
                        && tokens.peek(1).isIn(Set.of("role", "user"))
                        && !tokens.peek(2).is("mapping"));
    }

    Statement.Access statement() {
        String verb = tokens.take().text();
        if (verb.equals("grant") || verb.equals("revoke")) {
            return grant(verb.equals("revoke"));
        }
        boolean user = tokens.take().is("user");
        return switch (verb) {
            case "create" -> create(user);
            case "alter" -> alter();
            default -> drop(user);
        };
    }

    private Statement.Access create(boolean user) {
        String name = tokens.name();
        tokens.accept("with");
        boolean login = user;
        Optional<String> password = Optional.empty();
        Set<String> roles = new TreeSet<>();
        while (!tokens.atEnd()) {
            if (tokens.sees("login") || tokens.sees("nologin")) {
                login = tokens.take().is("login");
            } else if (tokens.accept("in", "role")) {
                roles.addAll(tokens.list(tokens::name));
            } else if (!tokens.acceptAny("inherit", "nosuperuser", "nocreatedb", "nocreaterole")) {
                password = Optional.of(password("an option other than LOGIN, PASSWORD and IN ROLE"));
            }
        }
        if (login != password.isPresent() || (!login && !roles.isEmpty())) {
            throw SqlException.unsupported(
                    login ? "a user without a PASSWORD" : "PASSWORD or IN ROLE without LOGIN", tokens.at());
        }
        Optional<String> given = password;
        return done(
                "CREATE ROLE",
                accounts -> List.of(
                        given.isPresent()
                                ? new AccessChange.PutUser(
                                        name,
                                        Expect.NEW,
                                        given.map(accounts::hash),
                                        Optional.of(Rights.NONE),
                                        Optional.of(roles))
                                : new AccessChange.PutRole(name, Expect.NEW, Optional.empty(), Map.of())));
    }

    private Statement.Access alter() {
        String name = tokens.name();
        Map<Limit.Resource, Long> limits = new EnumMap<>(Limit.Resource.class);
        if (tokens.accept("reset", "all")) {
            Limit.Resource.inForce().forEach(resource -> limits.put(resource, 0L));
        } else if (tokens.accept("reset")) {
            limits.put(resource(), 0L);
        } else if (tokens.accept("set")) {
            Limit.Resource resource = resource();
            if (!tokens.acceptAny("=", "to")) {
                throw tokens.unexpected("= or TO");
            }
            limits.put(
                    resource,
                    tokens.accept("default") ? 0 : resource.parse(tokens.take().text()));
        } else {
            tokens.accept("with");
            String password = password("ALTER ROLE with anything but PASSWORD, SET or RESET");
            return done(
                    "ALTER ROLE",
                    accounts -> List.of(new AccessChange.PutUser(
                            name,
                            Expect.EXISTING,
                            Optional.of(accounts.hash(password)),
                            Optional.empty(),
                            Optional.empty())));
        }
        return done(
                "ALTER ROLE", _ -> List.of(new AccessChange.PutRole(name, Expect.EXISTING, Optional.empty(), limits)));
    }

    private Limit.Resource resource() {
        tokens.accept("cutline", ".");
        return Limit.Resource.named(tokens.name());
    }

    private Statement.Access drop(boolean user) {
        tokens.refuse("DROP ROLE IF EXISTS", "if", "exists");
        List<AccessChange> changes = tokens.list(
                () -> user ? new AccessChange.DeleteUser(tokens.name()) : new AccessChange.DeleteRole(tokens.name()));
        return done("DROP ROLE", _ -> changes);
    }

    private Statement.Access grant(boolean revoke) {
        int at = tokens.at();
        List<String> granted = tokens.list(() -> tokens.accept("all", "privileges") ? "all" : tokens.label());
        return tokens.accept("on") ? grantRight(right(granted, revoke, at), revoke) : grantRoles(granted, revoke);
    }

    private Statement.Access grantRight(Right right, boolean revoke) {
        Function<Accounts, Collection<String>> patterns = patterns(revoke);
        List<String> grantees = grantees(revoke);
        return done(revoke ? "REVOKE" : "GRANT", accounts -> {
            Rights rights = new Rights(Maps.toMap(patterns.apply(accounts), _ -> right));
            return Lists.map(grantees, grantee -> new AccessChange.Grant(grantee, rights, revoke));
        });
    }

    private Statement.Access grantRoles(List<String> roles, boolean revoke) {
        List<AccessChange> changes = new ArrayList<>();
        for (String grantee : grantees(revoke)) {
            if (changes.size() + roles.size() > MOST_CHANGES) {
                throw ErrorCode.TOO_LARGE.error(
                        "a statement can grant or revoke at most ", MOST_CHANGES, " memberships");
            }
            roles.forEach(role -> changes.add(new AccessChange.GrantRole(grantee, role, revoke)));
        }
        return done(revoke ? "REVOKE ROLE" : "GRANT ROLE", _ -> changes);
    }

    private List<String> grantees(boolean revoke) {
        tokens.expect(revoke ? "from" : "to");
        List<String> names = tokens.list(tokens::name);
        tokens.refuse("passing a right on", "with");
        return names;
    }

    /** A grant gives the greatest right that it names, and a revocation takes the least, with those that include it. */
    private static Right right(List<String> privileges, boolean revoke, int at) {
        TreeSet<Right> named = new TreeSet<>();
        for (String privilege : privileges) {
            if (KINDS_OF_WRITE.contains(privilege) && (revoke || privileges.containsAll(KINDS_OF_WRITE))) {
                named.add(Right.WRITE);
            } else if (PRIVILEGES.containsKey(privilege)) {
                named.add(revoke && privilege.equals("all") ? Right.MONITOR : PRIVILEGES.get(privilege));
            } else {
                throw new SqlException(
                        ErrorCode.UNSUPPORTED,
                        "the privilege " + privilege.toUpperCase(Locale.ROOT) + " is not supported",
                        at,
                        "Name MONITOR, SELECT, WRITE (or INSERT, UPDATE and DELETE together), ADMIN or ALL.");
            }
        }
        return revoke ? named.first() : named.last();
    }

    /** As in PostgreSQL, a grant on all tables is on those that exist. A revocation on all leaves no pattern standing. */
    private Function<Accounts, Collection<String>> patterns(boolean revoke) {
        if (tokens.accept("all", "tables", "in", "schema", "public")) {
            return revoke ? _ -> List.of(Rights.EVERY_INDEX) : Accounts::allTables;
        }
        tokens.accept("table");
        List<String> named = tokens.list(() -> {
            tokens.accept("public", ".");
            return tokens.name();
        });
        return _ -> named;
    }

    /** Its errors never quote what stands in the password's place. */
    private String password(String otherwise) {
        tokens.accept("encrypted");
        if (!tokens.accept("password")) {
            throw SqlException.unsupported(otherwise, tokens.at());
        } else if (tokens.peek().kind() != Token.Kind.STRING) {
            throw new SqlException(ErrorCode.SYNTAX_ERROR, "a password goes in single quotes", tokens.at());
        }
        return tokens.take().text();
    }

    private Statement.Access done(String tag, Function<Accounts, List<AccessChange>> changes) {
        return new Statement.Access(tag, changes, Token.spell(tokens.takenSince(start), MOST_CHARACTERS));
    }
}
