package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.RestClient;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A cluster's saved views, as a backup keeps them. */
final class Views {
    private static final int NOT_FOUND = 404;

    /** @param indices those that it names itself, like the {@code views} */
    record View(String name, List<String> indices, List<String> views, String statement) {}

    private Views() {}

    /** All that the user may see, each after those that it reads. A backup is also taken of a version that has no views. */
    static List<View> read(RestClient rest) {
        RestClient.Response response =
                rest.sql("SELECT view_name, indices, views, statement FROM cutline.views ORDER BY number");
        return response.status() == NOT_FOUND
                ? List.of()
                : response.require()
                        .required("rows")
                        .valueStream()
                        .map(row -> new View(
                                row.get(0).asText(),
                                names(row.get(1)),
                                names(row.get(2)),
                                row.get(3).asText()))
                        .toList();
    }

    private static List<String> names(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    /**
     * Those that read any of these indices, and the views that those need.
     *
     * @param takesUnattached whether to take one that lists no index at all too
     */
    static List<View> over(Set<String> indices, Predicate<View> takesUnattached, List<View> all) {
        Map<String, Set<String>> under = new HashMap<>();
        Set<String> chosen = new HashSet<>();
        for (View view : all) {
            Set<String> own = new HashSet<>(view.indices());
            view.views().forEach(inner -> own.addAll(under.get(inner)));
            under.put(view.name(), own);
            if (own.isEmpty() ? takesUnattached.test(view) : !Collections.disjoint(own, indices)) {
                chosen.add(view.name());
            }
        }
        for (View view : all.reversed()) {
            if (chosen.contains(view.name())) {
                chosen.addAll(view.views());
            }
        }
        return all.stream().filter(view -> chosen.contains(view.name())).toList();
    }

    /** Such a view lists no index in that table's place, but belongs with that index, and cannot be made without it. */
    static boolean lacksATable(RestClient rest, View view) {
        return rest.sql("SELECT 1 FROM " + CutReader.quote(view.name()) + " LIMIT 0")
                        .status()
                == NOT_FOUND;
    }

    /** One whose name is in use is left to that, and one that lacks a table is left out. So is any that reads either, unless that is unchanged. Gives whether the cluster now has them all. */
    static boolean restore(RestClient rest, List<View> views, List<String> indices) {
        Set<String> existing = views.isEmpty()
                ? Set.of()
                : read(rest).stream().map(View::statement).collect(Collectors.toSet());
        Set<String> restored = new HashSet<>();
        for (View view : views) {
            Optional<String> obstacle = existing.contains(view.statement())
                    ? missedIndex(rest, view, indices)
                    : restored.containsAll(view.views())
                            ? create(rest, view, indices)
                            : Optional.of("it reads a view that was not");
            if (obstacle.isEmpty()) {
                restored.add(view.name());
                System.out.printf("The view %s is as in the backup%n", view.name());
            } else {
                System.err.printf("The view %s was not restored: %s%n", view.name(), obstacle.get());
            }
        }
        return restored.size() == views.size();
    }

    /** Only the cluster can say what a statement's names stand for, so one that misses its indices is dropped again. */
    private static Optional<String> create(RestClient rest, View view, List<String> indices) {
        return rest.sql(view.statement()).refusal().or(() -> {
            Optional<String> obstacle = missedIndex(rest, view, indices);
            obstacle.ifPresent(
                    _ -> rest.sql("DROP VIEW " + CutReader.quote(view.name())).require());
            return obstacle;
        });
    }

    /** A restored index that the view read in the backup, and does not now, because an alias has passed to another. */
    private static Optional<String> missedIndex(RestClient rest, View view, List<String> indices) {
        List<String> reached = rest.sql("SELECT indices FROM cutline.views WHERE view_name = $1", view.name())
                .require()
                .at("/rows/0/0")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
        return view.indices().stream()
                .filter(index -> indices.contains(index) && !reached.contains(index))
                .findFirst()
                .map(index -> "its tables no longer stand for " + index);
    }
}
