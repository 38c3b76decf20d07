/**
 * {@code ./stowage bench nights}: what thousands of jobs cost in all, including the background jobs
 * that build second layouts and compact files.
 */
@NullMarked
package io.stowage.bench.multinight;

import org.jspecify.annotations.NullMarked;
