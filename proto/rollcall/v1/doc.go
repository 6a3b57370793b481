// Package rollcallv1 holds the messages of the device protocol, the HTTP API and the federation.
// "make generate" writes them from the .proto files in this directory, which define every field.
package rollcallv1
