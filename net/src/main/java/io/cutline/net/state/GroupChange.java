package io.cutline.net.state;

/** Replaces a group, unless it has changed since {@code from} was read. */
public record GroupChange(GroupInfo from, GroupInfo to) {}
