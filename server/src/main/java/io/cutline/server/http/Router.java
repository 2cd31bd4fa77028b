package io.cutline.server.http;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The table of endpoints. It is filled before the port opens, and only read afterwards. */
public final class Router {
    /** Runs on the client's own thread, and may block. */
    public interface Endpoint {
        Reply answer(Request request);
    }

    /** One that reads {@link Request#content} in parts, so that most of a large body can wait in this folder. */
    public record Spooling(Path folder, Endpoint endpoint) implements Endpoint {
        @Override
        public Reply answer(Request request) {
            return endpoint.answer(request);
        }
    }

    /** Throws unless the caller may use a route. It runs before the body is read, and again after. */
    interface Guard {
        void check(Caller caller, Map<String, String> params);
    }

    record Route(
            String method,
            String pattern,
            List<String> segments,
            Endpoint endpoint,
            List<String> params,
            Guard guard,
            boolean sheddable,
            boolean audited) {
        boolean matches(String asked, List<String> path) {
            return path.size() == segments.size()
                    && IntStream.range(0, path.size()).allMatch(i -> fits(asked, segments.get(i), path.get(i)));
        }

        /** Such a path as {@code /_reindex} names no index. Only a request to create it is told so in those terms. */
        private boolean fits(String asked, String segment, String given) {
            if (segment.equals("{index}") && given.startsWith("_") && !given.equals("_all")) {
                return asked.equals("PUT") && segments.size() == 1;
            }
            return isVariable(segment) || segment.equals(given);
        }

        long variables() {
            return segments.stream().filter(Route::isVariable).count();
        }

        /** The values for {@link Request#params}. */
        Map<String, String> bind(Target target) {
            for (String name : target.query().keySet()) {
                String value = target.query().get(name);
                if (params.contains(name)) {
                    Harmless.OF_A_READ.ignores(name, value);
                } else if (!Harmless.OF_ANY_REQUEST.ignores(name, value)) {
                    throw ErrorCode.BAD_REQUEST.error(
                            "parameter [", name, "] is not supported by ", method, " ", pattern);
                }
            }
            Map<String, String> values = new HashMap<>(target.query());
            for (int i = 0; i < segments.size(); i++) {
                if (isVariable(segments.get(i))) {
                    values.put(segments.get(i), target.segments().get(i));
                }
            }
            return values;
        }

        private static boolean isVariable(String segment) {
            return segment.startsWith("{");
        }
    }

    private static final Guard NO_LOGIN = (_, _) -> {};

    private final List<Route> routes;
    private final Guard guard;
    private final boolean sheddable;
    private final boolean audits;

    /** What is added here is for admins of the cluster only, so that a forgotten check shuts a door. */
    public Router() {
        this(new ArrayList<>(), (caller, _) -> caller.require(Right.ADMIN, Rights.EVERY_INDEX), false, true);
    }

    private Router(List<Route> routes, Guard guard, boolean sheddable, boolean audits) {
        this.routes = routes;
        this.guard = guard;
        this.sheddable = sheddable;
        this.audits = audits;
    }

    /** The same table, for adding routes that need a right on their {@code {index}}, or on every index if they name none. */
    public Router needing(Right right) {
        return new Router(
                routes,
                (caller, params) -> caller.require(right, params.getOrDefault("{index}", Rights.EVERY_INDEX)),
                sheddable,
                right == Right.ADMIN);
    }

    /** The same table, for adding routes that tell no secret, or that look at {@link Request#caller} themselves. */
    public Router forAnyUser() {
        return new Router(routes, (_, _) -> {}, sheddable, false);
    }

    /** The same table, for adding routes whose requests are refused unread if they are overdue, so that others get through. */
    public Router shedding() {
        return new Router(routes, guard, true, audits);
    }

    /** The same table, for adding routes whose changes go in the audit log. Those for admins do so anyway. */
    public Router audited() {
        return new Router(routes, guard, sheddable, true);
    }

    /** The same table, for adding routes that need no login, and so tell and change nothing. */
    public Router forStrangers() {
        return new Router(routes, NO_LOGIN, sheddable, false);
    }

    /**
     * @param methods with spaces between them. GET brings HEAD with it
     * @param pattern such as {@code /{index}/_doc/{id}}. Where two patterns match, the one with fewer variables wins
     * @param params what the query string may hold. Anything else is refused
     */
    public void add(String methods, String pattern, Endpoint endpoint, String... params) {
        for (String method : methods.replace("GET", "GET HEAD").split(" ")) {
            routes.add(new Route(
                    method,
                    pattern,
                    Target.parse(pattern).segments(),
                    endpoint,
                    List.of(params),
                    guard,
                    sheddable,
                    audits && !method.equals("GET") && !method.equals("HEAD")));
        }
    }

    /** Empty if the request needs a login, as one for a route that does not exist does too. */
    Optional<Route> findForStrangers(String method, List<String> path) {
        return routes.stream()
                .filter(route ->
                        route.guard().equals(NO_LOGIN) && route.method().equals(method) && route.matches(method, path))
                .findFirst();
    }

    Route find(String method, List<String> path) {
        List<Route> matching =
                routes.stream().filter(route -> route.matches(method, path)).toList();
        long fewest = matching.stream()
                .mapToLong(Route::variables)
                .min()
                .orElseThrow(
                        () -> ErrorCode.BAD_REQUEST.error("no such endpoint: ", method, " /", String.join("/", path)));
        List<Route> best =
                matching.stream().filter(route -> route.variables() == fewest).toList();
        return best.stream()
                .filter(route -> route.method().equals(method))
                .findFirst()
                .orElseThrow(() -> ErrorCode.METHOD_NOT_ALLOWED.error(
                        best.getFirst().pattern(),
                        " takes ",
                        best.stream().map(Route::method).toList(),
                        ", not ",
                        method));
    }
}
