package io.cutline.metadata;

import io.cutline.core.wire.Since;

/**
 * Tells apart processes that advertise one address. It is made of what the kernel gives to one process at a time, so a successor that
 * shares any of that proves its predecessor dead. See journal/bugs/128-two-processes-at-one-address.md.
 *
 * @param socket stands for the one that it listens on, in this boot of its machine
 * @param lock likewise, for the lock on its data folder
 * @param folder stands for that folder in any boot, and not for a copy of its files
 */
@Since(8)
public record Incarnation(long socket, long lock, long folder) {
    boolean excludes(Incarnation other) {
        return socket == other.socket || lock == other.lock;
    }
}
