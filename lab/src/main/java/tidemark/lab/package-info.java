/** What tests and shows Tidemark. It uses the product as a user would, through its processes. */
package tidemark.lab;
