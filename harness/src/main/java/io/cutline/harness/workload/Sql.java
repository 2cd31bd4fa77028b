package io.cutline.harness.workload;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/** A statement, or a part of one, with {@code ?} for each of its parameters. */
public record Sql(String text, List<Object> parameters) implements Serializable {
    public static Sql of(String text, Object... parameters) {
        return new Sql(text, List.of(parameters));
    }

    /** This, and then that after a space. */
    public Sql then(Sql next) {
        List<Object> both = new ArrayList<>(parameters);
        both.addAll(next.parameters);
        return new Sql(text + " " + next.text, List.copyOf(both));
    }

    public Sql then(String more, Object... itsParameters) {
        return then(of(more, itsParameters));
    }
}
