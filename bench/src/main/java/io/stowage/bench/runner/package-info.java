/** Runs a workload on a system: times it, checks every answer and reports. */
@NullMarked
package io.stowage.bench.runner;

import org.jspecify.annotations.NullMarked;
