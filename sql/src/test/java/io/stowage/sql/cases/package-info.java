/** Tests as text files, for this module and for those that use it. */
@NullMarked
package io.stowage.sql.cases;

import org.jspecify.annotations.NullMarked;
