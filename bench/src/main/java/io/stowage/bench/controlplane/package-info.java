/**
 * Measures the control plane alone: the latency of one job, and the number of jobs a second that it
 * sustains.
 */
@NullMarked
package io.stowage.bench.controlplane;

import org.jspecify.annotations.NullMarked;
