/** A reader gets the source's answer or an error to retry on, from one server and from shards. */
package tidemark.it.reading;
