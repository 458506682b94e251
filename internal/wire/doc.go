// Package wire holds the messages that Tidemark's processes exchange and store, generated from the .proto files here by
// "make generate". Fields are only ever added, so processes of adjacent releases understand each other.
package wire
