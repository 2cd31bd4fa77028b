package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Event.Kind;
import io.cutline.harness.check.seen.Event.Outcome;
import io.cutline.harness.check.seen.Key;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.check.seen.Version;
import io.cutline.tools.client.RestClient;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Writes a few documents of its own in every way there is, one write at a time, and sends none twice. */
final class Writer implements Runnable {
    private static final int DOCUMENTS = 8;
    private static final int ONE_IN_WAITS = 300;
    private static final int ONE_IN_LEAVES = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration BACK_OFF = Duration.ofMillis(200);
    private static final List<Kind> WHEN_ABSENT = List.of(Kind.INDEX, Kind.CREATE);
    private static final List<Kind> WHEN_PRESENT = List.of(
            Kind.INDEX,
            Kind.INDEX,
            Kind.UPDATE,
            Kind.UPDATE,
            Kind.IF_CURRENT,
            Kind.IF_CURRENT,
            Kind.DELETE,
            Kind.CREATE_AGAIN,
            Kind.IF_OUTDATED,
            Kind.WRONG_TYPE);

    private final Probes probes;
    private final int node;
    private final RestClient rest;
    private final Notebook notebook;
    private final RandomGenerator random;
    private final List<Document> documents = new ArrayList<>();

    /** What the writer knows of a document from the answers to its own writes. */
    private record Document(Key key, boolean exists, long seqNo, long term) {}

    Writer(Probes probes, int node, RestClient rest, Notebook notebook, RandomGenerator random) {
        this.probes = probes;
        this.node = node;
        this.rest = rest.withTimeout(TIMEOUT);
        this.notebook = notebook;
        this.random = random;
        for (int i = 0; i < DOCUMENTS; i++) {
            documents.add(newDocument());
        }
    }

    @Override
    public void run() {
        while (!notebook.isOver()) {
            int chosen = random.nextInt(DOCUMENTS);
            documents.set(chosen, write(documents.get(chosen)));
        }
    }

    /** Gives the document to go on with. */
    private Document write(Document document) {
        List<Kind> kinds = document.exists() ? WHEN_PRESENT : WHEN_ABSENT;
        Kind kind = kinds.get(random.nextInt(kinds.size()));
        long token = kind == Kind.DELETE ? Version.DELETED : probes.uniqueNumber();
        boolean waitFor = random.nextInt(ONE_IN_WAITS) == 0;
        long sent = notebook.now();
        Consumer<Outcome> note = outcome -> notebook.add(
                new Event.Write(new Span(node, sent, notebook.now()), document.key(), kind, token, waitFor, outcome));
        boolean answered = false;
        try {
            RestClient.Response response = send(document, kind, token, waitFor);
            answered = true;
            if (response.ok()) {
                return saved(document.key(), token, response.json(), note);
            }
            if (response.status() / 100 == 4) {
                note.accept(new Outcome.Refused(response.status()));
                return kind.mustBeRefused() ? document : afterBackOff(document);
            }
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof ConnectException) {
                return afterBackOff(document);
            }
        }
        note.accept(new Outcome.Unknown(answered));
        return afterBackOff(newDocument());
    }

    private Document saved(Key key, long token, JsonNode answer, Consumer<Outcome> note) {
        Version version = Probes.version(key, answer, token);
        note.accept(new Outcome.Saved(version, answer.required("_version").asLong()));
        probes.written(key);
        // Moving on now and then takes each writer to every shard.
        return version.isDeleted() && random.nextInt(ONE_IN_LEAVES) == 0
                ? newDocument()
                : new Document(
                        key,
                        !version.isDeleted(),
                        version.seqNo(),
                        answer.required("_primary_term").asLong());
    }

    private RestClient.Response send(Document document, Kind kind, long token, boolean waitFor) {
        String options = "?refresh=" + (waitFor ? "wait_for" : "false");
        String path = document.key().path() + options;
        String source = "{\"token\": " + token + "}";
        String ifAt = path + "&if_primary_term=" + document.term() + "&if_seq_no=";
        return switch (kind) {
            case INDEX -> rest.put(path, source);
            case UPDATE -> rest.post(path.replace("/_doc/", "/_update/"), "{\"doc\": " + source + "}");
            case DELETE -> rest.delete(path);
            case CREATE, CREATE_AGAIN -> rest.put(path + "&op_type=create", source);
            case IF_CURRENT -> rest.put(ifAt + document.seqNo(), source);
            case IF_OUTDATED -> rest.put(ifAt + Math.abs(document.seqNo() - 1), source);
            case WRONG_TYPE -> rest.put(path, "{\"token\": [" + token + "]}");
        };
    }

    private Document newDocument() {
        return new Document(probes.newKey(), false, -1, 0);
    }

    private Document afterBackOff(Document document) {
        notebook.sleep(BACK_OFF);
        return document;
    }
}
