/** Any table, key and value arrives unchanged, at any number of tables and channels. */
package tidemark.it.data;
