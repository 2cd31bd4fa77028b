package io.cutline.harness.load;

import java.io.Serializable;

/** Arrivals a second: steady, but for a surge from {@code from} until {@code to}, in a {@link Schedule}'s time. */
public record Rate(double steady, double surge, long from, long to) implements Serializable {
    public static Rate of(double steady) {
        return new Rate(steady, steady, 0, 0);
    }

    public Rate dividedBy(double divisor) {
        return new Rate(steady / divisor, surge / divisor, from, to);
    }

    public boolean surges() {
        return surge != steady;
    }

    double at(double time) {
        return time >= (double) from && time < (double) to ? surge : steady;
    }
}
