/**
 * Checks of a fuzzed job: its answer, its operators' claimed properties, its shuffled bytes and the
 * files that it wrote.
 */
@NullMarked
package io.stowage.acceptance.fuzz.check;

import org.jspecify.annotations.NullMarked;
