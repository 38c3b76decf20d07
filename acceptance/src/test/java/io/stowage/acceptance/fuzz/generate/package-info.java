/** Random tables, layouts and SQL, leaning toward keys that a layout almost fits. */
@NullMarked
package io.stowage.acceptance.fuzz.generate;

import org.jspecify.annotations.NullMarked;
