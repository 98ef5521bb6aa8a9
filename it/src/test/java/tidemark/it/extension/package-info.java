/** The library of {@code extension/} by itself, driven through SQL as Tidemark drives it. */
package tidemark.it.extension;
