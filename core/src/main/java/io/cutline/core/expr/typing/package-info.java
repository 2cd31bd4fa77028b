/** PostgreSQL's rules for giving types to operators, functions, literals and parameters. */
package io.cutline.core.expr.typing;
