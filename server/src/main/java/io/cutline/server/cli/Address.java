package io.cutline.server.cli;

/** {@code host:port}, taken apart. */
record Address(String host, int port) {
    static Address parse(String text) {
        if (!text.matches(".+:\\d{1,5}")) {
            throw new IllegalArgumentException("[" + text + "] is not HOST:PORT");
        }
        int colon = text.lastIndexOf(':');
        return new Address(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
    }
}
