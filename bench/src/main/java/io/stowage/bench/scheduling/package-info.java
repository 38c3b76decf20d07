/** Benchmarks of how a cluster shares its cores, and of what a slow or dead node costs a job. */
@NullMarked
package io.stowage.bench.scheduling;

import org.jspecify.annotations.NullMarked;
