/** The catalog's replies to commands and queries. */
@NullMarked
package io.stowage.catalog.reply;

import org.jspecify.annotations.NullMarked;
