/** {@code ./stowage bench faults}: clients record, nodes fail, and a checker judges the record. */
@NullMarked
package io.stowage.bench.faults;

import org.jspecify.annotations.NullMarked;
