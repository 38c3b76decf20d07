/** The keys under which published objects, and those of one session, are stored. */
@NullMarked
package io.stowage.catalog.naming;

import org.jspecify.annotations.NullMarked;
