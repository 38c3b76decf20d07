/** What logical plans mean, computed row by row in the plainest way, for tests to compare with. */
@NullMarked
package io.stowage.sql.reference;

import org.jspecify.annotations.NullMarked;
