package io.cutline.server.pg;

/** What a client is told on connecting, and must repeat on another connection to cancel its query. */
record CancelKey(int process, int secret) {}
