package io.cutline.sql.session;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.bind.Effect;
import io.cutline.sql.parse.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Carries out the {@link Effect}s of one run of a query, on each batch as it leaves for the client. */
final class Effects implements UnaryOperator<Batch> {
    private final List<Effect> effects;
    private final SqlService.Host host;
    private final Settings settings;
    private final Transaction transaction;
    private final Optional<String> cutKey;
    private final CancellationToken watch;

    /** Asked for once, however many sessions are cancelled. */
    private List<ClusterActivity.Listing> listings;

    Effects(
            List<Effect> effects,
            SqlService.Host host,
            Settings settings,
            Transaction transaction,
            Optional<String> cutKey,
            CancellationToken watch) {
        this.effects = effects;
        this.host = host;
        this.settings = settings;
        this.transaction = transaction;
        this.cutKey = cutKey;
        this.watch = watch;
    }

    @Override
    public Batch apply(Batch batch) {
        watch.countRows(batch.rows());
        if (effects.isEmpty()) {
            return batch;
        }
        List<Vector> columns = new ArrayList<>(batch.columns());
        for (Effect effect : effects) {
            List<Object> arguments = IntStream.range(0, batch.rows())
                    .mapToObj(batch.column(effect.column())::get)
                    .toList();
            columns.set(
                    effect.column(),
                    switch (effect) {
                        case Effect.ExportCut _ ->
                            Vector.of(
                                    Type.TEXT,
                                    Lists.map(arguments, _ -> Long.toString(transaction.exportCut(cutKey, watch))));
                        case Effect.Cancel cancel ->
                            Vector.of(
                                    Type.BOOLEAN,
                                    Lists.map(
                                            arguments,
                                            pid -> pid == null ? null : cancel((Long) pid, cancel.endsSession())));
                        case Effect.Configure setting ->
                            Vector.of(Type.TEXT, Lists.map(arguments, value -> configure(setting, (String) value)));
                    });
        }
        return new Batch(batch.rows(), columns);
    }

    private Boolean cancel(long processId, boolean endsSession) {
        // The statement may have run for long before it gave this row.
        watch.await(host.caller().catchUp().get());
        if (endsSession) {
            return watch.await(host.everywhere().terminate(Math.toIntExact(processId), host.caller()));
        } else if (listings == null) {
            listings = watch.await(host.everywhere().list(host.caller(), 0));
        }
        return watch.await(host.everywhere().cancel(processId, listings, host.caller()));
    }

    private String configure(Effect.Configure setting, String value) {
        transaction.assign(new Statement.Assign(setting.name(), value, setting.local()));
        // Outside a transaction a local value ends with this statement, and so is not kept.
        return setting.local() && !transaction.isOpen() ? value : settings.get(setting.name());
    }
}
