/** The JVM's side of the queue of test jobs: it runs what it is given, and writes down how each test ended. */
package io.cutline.testjob;
