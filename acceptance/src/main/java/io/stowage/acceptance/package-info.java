/** Tests of Stowage as a whole. They are all under src/test. */
@NullMarked
package io.stowage.acceptance;

import org.jspecify.annotations.NullMarked;
