package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
    private final Map<Limit.Resource, Limit> limits = new EnumMap<>(Limit.Resource.class);
    private final Caller member = new Caller("member", () -> Rights.ALL, () -> true, () -> limits, Audit.NONE);

    private void limitTo(long millis) {
        limits.put(Limit.Resource.STATEMENT_TIMEOUT, new Limit(Limit.Resource.STATEMENT_TIMEOUT, millis, "role"));
    }

    @Test
    void aSessionWithNoTimeoutOfItsOwnFollowsItsRole() {
        limitTo(100);
        Settings settings = new Settings(Map.of(), member);
        assertThat(settings.get(Setting.STATEMENT_TIMEOUT)).isEqualTo("100ms");

        limitTo(600_000);
        assertThat(settings.get(Setting.STATEMENT_TIMEOUT)).isEqualTo("10min");

        settings.set("statement_timeout", "1s", false);
        assertThat(settings.get(Setting.STATEMENT_TIMEOUT)).isEqualTo("1s");
        settings.set("statement_timeout", null, false);
        limits.clear();
        assertThat(settings.get(Setting.STATEMENT_TIMEOUT)).isEqualTo(Setting.STATEMENT_TIMEOUT.initial);
    }

    @Test
    void anApplicationsOwnSettingIsEmptyOnceItHasEnded() {
        Settings settings = new Settings(Map.of());
        assertThatThrownBy(() -> settings.get("app.tenant")).hasMessageContaining("unrecognized");

        settings.set("app.tenant", "a", false);
        settings.resetAll();
        settings.set("app.region", "b", true);
        settings.end();

        assertThat(settings.get("app.tenant")).isEmpty();
        assertThat(settings.get("app.region")).isEmpty();
    }
}
