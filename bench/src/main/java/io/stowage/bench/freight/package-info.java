/** The freight workload: a year of a carrier's data, and its analysts' nightly jobs. */
@NullMarked
package io.stowage.bench.freight;

import org.jspecify.annotations.NullMarked;
