/** The faults of a check: each is a short story that harms a local cluster and then puts back what it took away. */
package io.cutline.harness.check.faults;
