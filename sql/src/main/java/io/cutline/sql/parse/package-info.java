/** From text to a syntax tree, by PostgreSQL's lexical rules and precedence. Nothing here knows of indices or types. */
package io.cutline.sql.parse;
