/** What readers and operators get from a site of real tables. */
package tidemark.it.layout;
