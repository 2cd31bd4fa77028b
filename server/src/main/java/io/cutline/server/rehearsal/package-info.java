/** Made-up joins on made-up rows, which get a node's code linked and compiled before its first real query. */
package io.cutline.server.rehearsal;
