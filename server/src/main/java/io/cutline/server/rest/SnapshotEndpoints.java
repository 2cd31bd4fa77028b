package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.Glob;
import io.cutline.core.access.Right;
import io.cutline.metadata.Repository;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.snapshot.Repositories;
import io.cutline.snapshot.Restore;
import io.cutline.snapshot.Snapshots;
import io.cutline.snapshot.Summary;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.lucene.util.IOFunction;

/** Repositories and their snapshots, in OpenSearch's forms. A monitor of every index may list snapshots. The rest is for admins of the cluster. */
public final class SnapshotEndpoints {
    private static final String REPOSITORY = "/_snapshot/{repository}";
    private static final String SNAPSHOT = REPOSITORY + "/{snapshot}";
    private static final String WAIT = "wait_for_completion";
    private static final String LENIENT = "ignore_unavailable";
    private static final String EXPLAIN = "explain_cut";

    /**
     * Frees a deleted snapshot's files a day sooner. It is off because a deletion by mistake can then not be undone.
     * Turn it on for a full repository, or for data that must be erased. See journal/bugs/n2-stale-name-destroys-a-snapshot.md.
     */
    private static final String PURGE = "purge";

    private static final String DELETED = "deleted";

    private final Snapshots snapshots;
    private final Repositories repositories;

    public SnapshotEndpoints(Snapshots snapshots) {
        this.snapshots = snapshots;
        this.repositories = snapshots.repositories();
    }

    public void addTo(Router router) {
        new AdoptEndpoints(snapshots.adoptions()).addTo(router);
        router.add("GET", "/_snapshot", this::listRepositories);
        router.add("GET", REPOSITORY, this::listRepositories);
        router.add("PUT POST", REPOSITORY, checked(this::putRepository), "verify");
        router.add("DELETE", REPOSITORY, this::deleteRepository);
        router.add("POST", REPOSITORY + "/_verify", checked(this::verify));
        router.add("POST", REPOSITORY + "/_cleanup", checked(this::cleanUp), PURGE);
        router.add("PUT POST", SNAPSHOT, checked(this::create), WAIT, EXPLAIN);
        router.add("DELETE", SNAPSHOT, checked(this::delete), PURGE);
        router.add("POST", SNAPSHOT + "/_restore", checked(this::restore), WAIT, DELETED);
        Router monitors = router.needing(Right.MONITOR);
        monitors.add(
                "GET",
                SNAPSHOT,
                checked(request -> list(request, each -> SnapshotJson.describe(each, request.flag(EXPLAIN)))),
                LENIENT,
                EXPLAIN,
                DELETED,
                "verbose");
        monitors.add("GET", SNAPSHOT + "/_status", checked(this::status), LENIENT);
        monitors.add("GET", REPOSITORY + "/_status", checked(this::status), LENIENT);
        monitors.add(
                "GET",
                "/_cat/snapshots/{repository}",
                checked(request -> SnapshotJson.table(snapshots.list(repositoryOf(request), List.of("*"), true))
                        .toReply(request)),
                CatTable.PARAMS);
    }

    private static Router.Endpoint checked(IOFunction<Request, Reply> endpoint) {
        return request -> {
            try {
                return endpoint.apply(request);
            } catch (IOException e) {
                throw Snapshots.failureOf(request.segment("repository"), e);
            }
        };
    }

    private Repository repositoryOf(Request request) {
        return repositories.named(request.segment("repository"));
    }

    private Reply listRepositories(Request request) {
        ObjectNode json = Json.object();
        Collection<Repository> all = repositories.all();
        for (String pattern :
                SnapshotRequests.patterns(Objects.requireNonNullElse(request.segment("repository"), "*"))) {
            for (Repository repository : pattern.contains("*") ? all : List.of(repositories.named(pattern))) {
                if (Glob.matches(pattern, repository.name())) {
                    ObjectNode settings = json.putObject(repository.name())
                            .put("type", repository.type())
                            .putObject("settings");
                    repository.withoutSecrets().forEach(settings::put);
                }
            }
        }
        return Reply.of(200, json);
    }

    private Reply putRepository(Request request) throws IOException {
        repositories.put(
                SnapshotRequests.repository(request.segment("repository"), request),
                request.param("verify").isEmpty() || request.flag("verify"));
        return Reply.acknowledged();
    }

    private Reply deleteRepository(Request request) {
        request.requireNoBody();
        repositories.delete(request.segment("repository"));
        return Reply.acknowledged();
    }

    private Reply verify(Request request) throws IOException {
        ObjectNode json = Json.object();
        ObjectNode nodes = json.putObject("nodes");
        repositories
                .verify(repositoryOf(request))
                .forEach(node -> nodes.putObject(node).put("name", node));
        return Reply.of(200, json);
    }

    private Reply cleanUp(Request request) throws IOException {
        LongSummaryStatistics deleted = snapshots.cleanUp(repositoryOf(request), request.flag(PURGE));
        ObjectNode json = Json.object();
        json.putObject("results").put("deleted_bytes", deleted.getSum()).put("deleted_blobs", deleted.getCount());
        return Reply.of(200, json);
    }

    private Reply create(Request request) throws IOException {
        boolean waits = request.flag(WAIT);
        boolean explains = request.flag(EXPLAIN);
        CompletableFuture<Summary> made = snapshots.create(
                repositoryOf(request), request.segment("snapshot"), SnapshotRequests.making(request.json()));
        if (!waits) {
            return Reply.of(200, Json.object().put("accepted", true));
        }
        request.client().whenGone(() -> made.cancel(false));
        return Reply.of(200, Json.object().set("snapshot", SnapshotJson.describe(made.join(), explains)));
    }

    private Reply status(Request request) throws IOException {
        return list(request, each -> SnapshotJson.status(each, request.segment("repository")));
    }

    private Reply list(Request request, Function<Summary, ObjectNode> render) throws IOException {
        boolean current = request.segment("snapshot") == null
                || request.segment("snapshot").equals("_current");
        List<String> patterns = SnapshotRequests.patterns(current ? "*" : request.segment("snapshot"));
        ObjectNode json = Json.object();
        List<Summary> found = request.flag(DELETED)
                ? snapshots.listDeleted(repositoryOf(request), patterns)
                : snapshots.list(repositoryOf(request), patterns, request.flag(LENIENT));
        found.stream()
                .filter(snapshot -> !current || snapshot.state() == Summary.State.IN_PROGRESS)
                .map(render)
                .forEach(json.putArray("snapshots")::add);
        return Reply.of(200, json);
    }

    private Reply delete(Request request) throws IOException {
        request.requireNoBody();
        snapshots.delete(
                repositoryOf(request), SnapshotRequests.patterns(request.segment("snapshot")), request.flag(PURGE));
        return Reply.acknowledged();
    }

    private Reply restore(Request request) throws IOException {
        boolean waits = request.flag(WAIT);
        Restore restore = snapshots.restore(
                repositoryOf(request),
                request.segment("snapshot"),
                request.uuid(DELETED),
                SnapshotRequests.restore(request.json()));
        ObjectNode json = Json.object();
        if (waits) {
            restore.await(request.client()::requirePresent);
            json.set("snapshot", SnapshotJson.restored(request.segment("snapshot"), restore.indices()));
        } else {
            json.put("accepted", true);
        }
        restore.leftAlone()
                .forEach(name -> json.withArrayProperty("not_restored").add(name));
        return Reply.of(200, json);
    }
}
