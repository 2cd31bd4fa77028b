/** The REST endpoints. Those for documents, indices and the cluster follow Elasticsearch's and OpenSearch's conventions. */
package io.cutline.server.rest;
