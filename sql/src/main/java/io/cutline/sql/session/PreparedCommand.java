package io.cutline.sql.session;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.sql.Prepared;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.StatementText;
import java.util.List;
import java.util.Optional;

/** A statement about the session. It may be declared parameters, which it ignores. */
record PreparedCommand(Statement.Command command, StatementText text, List<Type> parameterTypes) implements Prepared {
    /** One that no client has written. */
    PreparedCommand(Statement.Command command) {
        this(command, StatementText.of(List.of()), List.of());
    }

    @Override
    public Optional<List<Column>> columns() {
        return switch (command) {
            case Statement.Show show -> Optional.of(List.of(new Column(Setting.spelling(show.name()), Type.TEXT)));
            case Statement.ShowAll _ ->
                Optional.of(List.of(new Column("name", Type.TEXT), new Column("setting", Type.TEXT)));
            default -> Optional.empty();
        };
    }

    @Override
    public Optional<String> fetchesFrom() {
        return command instanceof Statement.Fetch fetch && !fetch.move()
                ? Optional.of(fetch.cursor())
                : Optional.empty();
    }

    @Override
    public long textBytes() {
        return text.bytes();
    }

    @Override
    public boolean isEmpty() {
        return command instanceof Statement.Empty;
    }
}
