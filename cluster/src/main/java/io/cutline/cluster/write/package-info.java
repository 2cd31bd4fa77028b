/** The sender's side of a write or a read by id: it finds each group's leader, and sends again safely if that changes. */
package io.cutline.cluster.write;
