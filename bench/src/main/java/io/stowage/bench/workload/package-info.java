/** What a benchmark is made of, whichever system runs it: tables, and jobs over them. */
@NullMarked
package io.stowage.bench.workload;

import org.jspecify.annotations.NullMarked;
