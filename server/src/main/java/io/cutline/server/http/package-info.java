/**
 * HTTP/1.1 with JSON, knowing nothing of documents: a {@link io.cutline.server.http.Router} picks the endpoint that
 * turns a {@link io.cutline.server.http.Request} into a {@link io.cutline.server.http.Reply}.
 */
package io.cutline.server.http;
