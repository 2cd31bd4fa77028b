package io.cutline.cluster.state;

import io.cutline.core.access.Rights;

/**
 * Someone who may log in.
 *
 * @param verifier the salted hash of the password, which the cluster keeps and does not read
 */
public record User(String verifier, Rights rights) {}
