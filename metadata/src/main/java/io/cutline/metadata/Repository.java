package io.cutline.metadata;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import io.cutline.core.ErrorCode;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A place for snapshots, as an admin has registered it.
 *
 * @param settings as the REST API names them
 */
public record Repository(String name, String type, Map<String, String> settings) {
    /** The settings that are never shown or logged. */
    public static final ImmutableSet<String> SECRETS = ImmutableSet.of("access_key", "secret_key", "session_token");

    private static final int MAX_REPOSITORIES = 100;

    public Repository {
        settings = Collections.unmodifiableMap(new TreeMap<>(settings));
    }

    public static Repository named(String name, ClusterState state) {
        return Optional.ofNullable(state.repositories().get(name))
                .orElseThrow(() -> ErrorCode.REPOSITORY_NOT_FOUND.error("no such repository [", name, "]"));
    }

    /** The state with this in place of any of its name. A restore that is under way then reads from here. */
    public ClusterState addTo(ClusterState state) {
        Map<String, Repository> all = new TreeMap<>(state.repositories());
        all.put(name, this);
        if (all.size() > MAX_REPOSITORIES) {
            throw ErrorCode.BAD_REQUEST.error("a cluster may have ", MAX_REPOSITORIES, " repositories");
        }
        return state.withRepositories(all);
    }

    public ClusterState removeFrom(ClusterState state) {
        Restoring.requireNone(state, restoring -> restoring.repository().equals(name));
        return state.withRepositories(Maps.filterKeys(state.repositories(), other -> !other.equals(name)));
    }

    public Map<String, String> withoutSecrets() {
        return Maps.filterKeys(settings, key -> !SECRETS.contains(key));
    }

    @Override
    public String toString() {
        return "repository [" + name + "]";
    }
}
