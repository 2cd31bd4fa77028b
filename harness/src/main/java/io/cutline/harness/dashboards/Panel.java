package io.cutline.harness.dashboards;

import io.cutline.harness.compare.Rows;
import io.cutline.harness.workload.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/** One query of a dashboard, with its share of the traffic. Its SQL must order the rows fully. */
record Panel(String name, int share, BiFunction<RandomGenerator, LocalDateTime, Sql> draw) {
    interface Parameters {
        /** @param now by the data's own clock */
        List<Object> draw(RandomGenerator random, LocalDateTime now);
    }

    record Query(Panel panel, String sql, List<Object> parameters) {
        Rows ask(Connection connection) throws SQLException {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                for (int i = 0; i < parameters.size(); i++) {
                    statement.setObject(i + 1, parameters.get(i));
                }
                try (ResultSet rows = statement.executeQuery()) {
                    return Rows.of(rows);
                }
            }
        }
    }

    Query query(RandomGenerator random, LocalDateTime now) {
        Sql drawn = draw.apply(random, now);
        return new Query(this, drawn.text(), drawn.parameters());
    }
}
