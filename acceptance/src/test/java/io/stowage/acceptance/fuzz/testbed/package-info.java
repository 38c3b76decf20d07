/** Production workers and the production job runner in one process, with the catalog in a map. */
@NullMarked
package io.stowage.acceptance.fuzz.testbed;

import org.jspecify.annotations.NullMarked;
