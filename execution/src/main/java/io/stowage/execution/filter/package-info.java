/**
 * Run-time join filters: the keys seen on one input of a join are used to skip pages and rows of
 * the other input.
 */
@NullMarked
package io.stowage.execution.filter;

import org.jspecify.annotations.NullMarked;
