/**
 * The customer's night: jobs arrive from many users on a timetable, whatever the cluster's pace.
 */
@NullMarked
package io.stowage.bench.arrivals;

import org.jspecify.annotations.NullMarked;
