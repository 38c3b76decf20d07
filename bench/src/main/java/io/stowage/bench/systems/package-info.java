/** The systems that a workload can be run on. */
@NullMarked
package io.stowage.bench.systems;

import org.jspecify.annotations.NullMarked;
