package io.cutline.core.data;

/** PostgreSQL's interval. Months and days stay apart, because their lengths vary. */
public record Interval(int months, int days, long micros) {}
