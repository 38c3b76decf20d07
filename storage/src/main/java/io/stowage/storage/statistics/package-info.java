/** Collects the optimizer's statistics for each field while a table is written. */
@NullMarked
package io.stowage.storage.statistics;

import org.jspecify.annotations.NullMarked;
