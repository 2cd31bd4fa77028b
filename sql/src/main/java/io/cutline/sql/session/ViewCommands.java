package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.access.Right;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.SavedViews;
import io.cutline.metadata.ViewChange;
import io.cutline.sql.Result;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.Token;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Runs one session's CREATE VIEW and DROP VIEW. Each needs the admin right on the view's name, as if that were an index. */
record ViewCommands(SqlService.Host host, Settings settings, Transaction transaction, Queries queries) {
    Result create(Statement.CreateView create) {
        String name = create.alias().table();
        requireAllowed("CREATE VIEW", List.of(name));
        Zone zone = create.zone().map(Zones::ofSetting).orElse(settings.zone());
        SavedView view;
        try (CancellationToken watch = queries.watch()) {
            view = host.aliases()
                    .bind(
                            () -> host.compiler()
                                    .define(
                                            create,
                                            zone,
                                            watch.await(host.catalog().sync().copy()),
                                            watch),
                            _ -> Optional.empty());
        } catch (CutlineException e) {
            ReadableCatalog.auditHidden(
                    host.catalog(), e, Lexer.statements(create.sql()).getFirst());
            throw e;
        }
        // Its columns would be compared with the new ones, and an error would tell them.
        boolean isHidden = host.aliases().state().views().containsKey(name)
                && !host.catalog().state().views().containsKey(name);
        make(
                "CREATE VIEW " + Token.quotedName(name) + " AS " + view.sql(),
                List.of(new ViewChange.Put(view, create.orReplace() && !isHidden)));
        return TextResult.done("CREATE VIEW");
    }

    /** CASCADE takes only the views that the caller can see. Any other that depends on one stops it. */
    Result drop(Statement.DropView drop) {
        requireAllowed("DROP VIEW", drop.names());
        Set<String> names = new LinkedHashSet<>(drop.names());
        try (CancellationToken watch = queries.watch()) {
            ClusterState readable = watch.await(host.catalog().sync().copy());
            if (drop.cascade()) {
                names.addAll(SavedViews.reading(readable, source -> source.isView() && names.contains(source.name())));
                requireAllowed("DROP VIEW", names);
            }
        }
        make(
                names.stream().map(Token::quotedName).collect(Collectors.joining(", ", "DROP VIEW ", "")),
                names.stream()
                        .<ViewChange>map(name -> new ViewChange.Drop(name, drop.ifExists()))
                        .toList());
        return TextResult.done("DROP VIEW");
    }

    private void requireAllowed(String tag, Collection<String> names) {
        settings.requireWritable(tag);
        names.forEach(name -> host.caller().require(Right.ADMIN, name));
    }

    private void make(String sql, List<ViewChange> changes) {
        // The metadata's log has the last word. This gives the error to the statement that causes it.
        SavedViews.change(host.aliases().state(), changes);
        transaction.changeViews(sql, changes);
    }
}
