package io.cutline.core.date;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.expr.value.ZoneEdition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ZoneNamesTest {
    private static final String FORMAT = "uuuu-MM-dd HH:mm zzzz||uuuu-MM-dd HH:mm z||uuuu-MM-dd HH:mm z (zzzz)";
    private static final List<String> DATES = List.of(
            "2024-01-15 12:00 Central European Standard Time",
            "2024-07-15 12:00 Central European Time",
            "2024-07-15 12:00 Pacific Time",
            "2024-07-15 12:00 Türkiye Standard Time",
            "2024-11-03 01:30 PST (Pacific Standard Time)",
            "2024-07-15 12:00 EST5EDT",
            "2024-07-15 12:00 Turkey Time",
            "2024-07-15 12:00 Middle Europe Time");

    public static void main(String[] arguments) {
        System.out.print(readAll());
    }

    private static String readAll() {
        DateFormats formats = new DateFormats(FORMAT);
        return DATES.stream()
                .map(date -> formats.parse(date) + " " + ZoneEdition.JDK.call(() -> formats.parse(date)))
                .collect(Collectors.joining("\n"));
    }

    /** Without the CLDR, a JDK has the names of Java 8. */
    @Test
    void aJdkWithOtherNamesReadsTheSameDates() throws IOException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.locale.providers=SPI",
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName())
                .redirectErrorStream(true)
                .start();
        assertThat(new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .isEqualTo(readAll())
                .startsWith("Optional[2024-01-15T11:00:00Z]")
                .contains("Optional[2024-11-03T09:30:00Z] Optional[2024-11-03T09:30:00Z]");
    }
}
